# mv deleted a concurrent write of its source

- **Found by:** review of [an earlier fix](move-semantics.md).
- **Symptom:** A source was overwritten during `mv`, and neither path had the new value. With a set at a random time within 6 ms,
  two runs lost 56 and 34 of 300 writes. With the fix, none was lost, for a file or a directory, also with nodes of 0.2.0.
- **Cause:** A delete reserves a new version, which overrides every set that was reserved before it, even one that is still uploading.
  So no lookup before the delete helps.
- **Fix:** `RemoveVersionOperation` commits a tombstone directly above the copied version, without a reservation. It skips the versions up to
  a member's floor or tombstone, among which no readable value lies. `mv` uses it both to mark its sources as lost and to delete them. The nodes are unchanged.
- **Failed attempts:** A write-back directly above the copied version. A checkpoint dropped the mark, and its floor then rejected the delete:
  the source stayed a lost file in 20 of 20 trials with 10 s between the two. A write-back above the floor still leaves the key in the loss table of a member
  that is ahead in a checkpoint. So the tombstone must pass the fence, and a write-back follows only if the checkpoint has not completed after 255 ms.
- **Cost:** That delay, for each mark and delete in a group whose checkpoint was interrupted. A member that had already dropped the mark can then still list the source as lost.
  The tombstone's version is old, so a checkpoint can drop it before the 2.5 s that [listings](slow-listing-misses-partition.md) rely on.
  Each mark and delete takes two round trips instead of three or four.
- **Test:** `test_move_keeps_a_write_that_just_precedes_its_delete`, and `VersionRemovalTest` with two mutations. `spec/checkpoint.pml` asserts the rule about the floor,
  but neither it nor the simulator's random workload has the operation.
