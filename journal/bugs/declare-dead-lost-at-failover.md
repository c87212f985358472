# A failover forgot `declare-dead`

- **Found by:** independent tester (a model), membership.
- **Symptom:** Groups stayed unavailable until the command was repeated.
- **Cause:** The store had the proof of death, but not the declaration, which a reset without witnesses needs.
- **Fix:** The state lists the declared incarnations. A new term uses them once the nodes that the state lists as reachable have reported or are proven dead, and at least one has reported.
- **Rejected:** Using a stored declaration at once. An old store would then reset a group again while the members of the first reset serve behind a partition.
- **Cost:** An appended field in the state. If no such node survives, `declare-dead` must still be repeated after a failover.
- **Test:** `OperatorRequestTest.DeclarationSurvivesFailovers`; `DeclarationInAnOldStoreAllowsNoSecondReset` guards the condition.
