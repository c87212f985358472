# A former leader confirmed nodes that its successor had declared dead

**Found by** an independent tester (a model), recovery. The declared nodes restarted on the former leader's side of a partition, and 12 of 12 gets were stale.

**Cause.** A leader [ignored silent nodes](bug-old-store-confirms-declared-nodes.md) if its last store cycle had succeeded. That result is outdated after a pause, and a file grants the leadership to anybody.

**Fix.** It ignores them only if its store has an election, a granted renewal started within 3 s, and no two renewals of its term were 20 s apart, which a rival needs for such a reset.

**Cost.** With a state file, or after such a gap, a group whose members were all down for over 20 s waits while 2m+1 other nodes are silent, until they return, are declared dead or reach `--dead-timeout`.

**Test.** `LeaderThatMayHaveHadARivalConfirmsNoNodeWhileEnoughForAResetAreSilent`.
