# A rollback to 0.2.0 and a second upgrade made an incomplete dataset read as complete

**Found by** an independent tester (a model), operator's tools. pandas returned 90 of 100 rows, where it had raised before the rollback.

**Cause.** Release 0.2.0 has no loss table, and ignores the one in the inventory.

**Fix.** Before a reload to 0.2.0, the node copies its table into tombstone rows of a group whose index no cluster has. That
release keeps such rows through its reloads, and the next later process restores the table, without the keys that have been
rewritten. If the rows do not fit, they hold only a reset time for each group, so that older datasets raise.

**Rejected.** A reset time at every upgrade from 0.2.0, which makes every earlier dataset raise; and a file, which would put keys on disk.

**Cost.** Under 0.2.0 the rows take up to the table's size, and count as records. That release still records no losses, and a key
that is deleted under it is reported as lost until it is deleted again. A rollback from 0.3.0 still loses the table.

**Test.** `test_lost_files_outlast_a_rollback`.
