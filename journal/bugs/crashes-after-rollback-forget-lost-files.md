# Crashes after a rollback to 0.2.0 forgot lost files

- **Found by:** independent tester (a model), datasets
- **Symptom:** After a rollback to 0.2.0, each of 3 nodes was killed and restarted in turn. After the next upgrade, `find`
  listed 50 of 60 files without an error.
- **Cause:** The rows that [keep the loss table](rollback-forgets-lost-files.md) are local to a node. Release 0.2.0
  loses them in a crash, and repair does not copy them.
- **Fix:** Before the rollback, a node also stores each name, marker and reset time as a tombstone in its group, with a version that no floor reaches.
  Release 0.2.0 replicates those, and neither lists, evicts nor drops them. A later release turns them back into losses at a reload or in a
  state transfer, and stores none.
- **Rejected:** Ordinary values, which 0.2.0 lists and evicts. A file that only notes the rollback: one restarted node would make every earlier dataset raise.
- **Cost:** Under 0.2.0 the losses take memory twice, and their groups run a checkpoint in nearly every round. If a group's markers exceed their share
  of the table's limit, or memory is exhausted, one tombstone stands for the rest. A node that has only that one makes datasets from before the rollback raise `DataLostError`.
  As before, a key that is deleted under 0.2.0, or under a 0.3.0 that follows it, is reported as lost again after the upgrade.
- **Tests:** `test_lost_files_outlast_a_rollback[True]`, `test_unnamed_losses_outlast_crashes_after_a_rollback`.
