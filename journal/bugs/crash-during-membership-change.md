# A crash during a membership change lost the records

**Found by** review of the documents. A faulty release can crash at the same step on every node, which reset every group.

**Cause.** One mark covered each whole change of a configuration or a lease, with its transfers and listeners. While it was set, the keeper sent no membership state.

**Fix.** The keeper reads a `CommittedMembership`, which a change updates last, with a single store. A crash therefore undoes the change, and the node
gets it again like a lost message. A discard of records cannot be undone, so the node first commits that it does not vote, together with the newer
configuration or the accepted reset, which it reports to any seal. A lease is invalid while a configuration is applied to it. The lease table's mark now covers only its assignments, insertions and erasures.

**Rejected.** A copy of the whole state before each change is quadratic in the group count. A redo log would make a faulty release crash at every start, and 0.3.0 could not read it.

**Cost.** 56 bytes for each group and an encoded copy of the node list, on each node. No format changes.

A crash inside the write of one row or lease has [its own fix](crash-inside-an-update.md).

**Tests.** The five cases of `InterruptionTest` and the mutation `undo-discard-of-records`. A temporary build of the simulator also crashed nodes at
nine points of these changes, among its other faults: 1,200 seeds with 12,815 such crashes passed.
