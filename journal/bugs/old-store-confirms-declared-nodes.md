# A controller whose store lacked a reset confirmed nodes that were declared dead (partly open)

**Found by** two independent testers (models), core and operator's tools. Seven nodes were declared dead, and their groups were reset on new
nodes. The controller restarted while those were cut off, and confirmed the old nodes when they restarted. 32 of 32 gets were stale, and a saved set was lost.

**Cause.** The former members never learn of such a reset, and the store got it up to 10 s after the new ones. A crash in between was enough; so was a backup.

**Fix.** A reset that relies on declarations goes to the store before any node. The controller confirms no node while a reset is unpublished, or
while 2m+1 listed nodes, enough for a reset, have not reported in its term, and are neither drained nor `dead`. Without a current election, a node that
has gone silent since its report counts too. The first version always counted those and the drained ones, so a rack that was off blocked a restart of the others.

**Cost.** Such a reset waits for the store. A group whose members were all down for over 20 s stays unavailable while 2m+1 other nodes
count, until they return, are declared dead or reach `--dead-timeout`. Two appended fields in heartbeats.

**Open.** An old or empty store that does not list the new members, while all of those are cut off and the declared nodes restart. Every byte that the
controller and those nodes have is then that of a cluster that was merely restarted, which must serve without an operator. Delaying the reset
until their memory has expired does not help: they would restart empty, and be reset into a second quorum. The same holds if the store lists the silent members as drained, or, for a leader that etcd has elected, once they are `dead`.

If the declared nodes restart without their memory, their state files are witnesses that know no successor, and any store from before the reset lets the group be reset
a second time. Each side of the partition then misses the other's sets. Waiting for the silent nodes would break the promise that a rebooted cluster
serves while three members of each group stay away, which gives the controller the same inputs.

Nodes that completed a drain after SIGTERM are such a case, if they restart and become the new members (`StoreFromBeforeTheRestartOfDrainedNodesCausesNoStaleRead`). Counting them was
the first version, and blocked every restart of a cluster from which 7 nodes had been retired.

The threshold cannot be higher than 2m+1 either, although a tester found that with m = 1 three absent nodes then block a restart. If all the others are declared dead, those three get the reset.

**Tests.** `ResetOnDeclarationsOutlastsAnImmediateCrashOfTheController`, `OldStoreConfirmsNoNodeWhileEnoughForAResetAreSilent`, `spec/resumption.pml`, and
the mutations `reset-before-save` and `confirm-despite-silent-nodes`. `ResumptionKnownIssueTest.StoreFromBefore*` shows the open cases.
