# Splitting `NodeRegistry`

**Problem.** One class of 730 lines stored the nodes, probed them, and tracked drains, declarations and ids. `RegisteredNode` had 17 booleans besides the two that are stored, and any method could write any of them.

| part | job | state in `RegisteredNode` |
| --- | --- | --- |
| `NodeTable` | storage, the revision for the store, `NodeState` | `info`, `is_proven_dead` |
| `FailureDetector` | probes and timeouts | `failure` |
| `DrainTracker` | operators' drains, and turns after SIGTERM | `drain` |
| `DeclarationTracker` | `declare-dead` | `declaration` |
| `node_ids` | which incarnation the map lists | `id_ownership` |
| `NodeDiagnostics` | slow and unstable nodes, as before | `health` |
| `NodeRegistry` | registration, reports and queries | `last_report`, `report_state`, `relay` |

Four pairs of booleans had an impossible or meaningless combination, and became `ReportState`, `IdOwnership`, `Declaration` and `StopState`. Two more were copies of a report's fields.

**Rejected: one enumeration for the whole life of a node.** The remaining flags are independent. A node can be draining, quarantined and proven dead at once, and a declaration from the store can precede the proof.
One enumeration would need their product. For the same reason `is_proven_dead` stays apart from `Declaration`.

**Check.** `simulate run --count 300 --counters` printed the same 160 counters before and after. The split was not timed.
