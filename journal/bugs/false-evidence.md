# A false `declare-dead`, or restored state files, permit stale reads (open)

**Found by** review of the documents. `FalseEvidenceKnownIssueTest` shows both: a reader behind a partition gets a deleted value.

No design that keeps the other promises can prevent either, because each has a twin execution that differs only in what
happens behind the partition.

**A false declaration.** Take Q members and a client that reach only each other. They must serve, since gets and sets need no
controller, and they cannot tell a partition from a controller that is down. On the other side, the controller sees exactly
what it sees if those machines are destroyed, and then `declare-dead` must make the group accept sets. Both sides therefore
serve. Leases from the controller would stop the first side, but also stop every cluster whose controller is down for longer
than a lease. Ended processes differ, because they know that they were down: see [resumption-after-declaration.md](resumption-after-declaration.md).

**Restored files.** Let the group move to new nodes that are then cut off, and let the old members and the controller restart
on files from before the move. Every byte that they can read is that of a cluster that never moved and was restarted, which must
serve again without an operator. With fewer restored files, a true one may be among the silent members. A reset proceeds with
3 of 16 silent, and 7 files name a successor, so it can outvote 3 false ones; waiting for more members would raise that
number only by giving up the restart with three members away. A counter outside the disk, as in a TPM, would detect the
restore. An inode number would not, since an image of the disk restores it too.

**Version order.** A reset raises the generation above the latest one that the store or any state file has, so an old store alone keeps
the order (`VersionsRiseAcrossResetsThatOnlyTheStateFilesKnow`). If all of them have lost an earlier reset, only a clock could order the next
one after it. A generation taken from the wall clock was rejected by reasoning: a restored machine can repeat a time, and a delayed write of
the equal generation would then override later sets. The random step prevents that, and gets and sets do not depend on the order.
If the clock was restored too, no rule works: both resets start from the same inputs, so the second generation is the higher one at most half of the time.
`ForgottenResetKnownIssueTest` shows a lower version.
