# A group waits for an operator after crashes and a store rollback (open)

**Found by** a developer (a model), in simulator seed 940313, one of 2,700. It also fails at `8c55c8f`, and was not reproduced on real processes.
Seed 44000062, one of another 2,000, has the same violation with three nodes and two competing controllers.

**Symptom.** All three members crash without their memory, one of them for good. The store of two competing controllers rolls back, and
one member restarts again. The group is still unavailable 99 s after the faults, although the checker expects no need for `declare-dead`.
No answer is wrong.

**Cause.** Not known, and no fix was attempted.

**Test.** `SimulationKnownIssueTest` runs the seed and is expected to fail. A seed changes its meaning with the code, so if it passes after an
unrelated change, script the execution from the log at `8c55c8f`.
