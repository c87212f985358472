# A rollback to 0.2.0 makes intact datasets raise (open)

- **Found by:** independent tester (a model), recovery.
- **Symptom:** After 10,000 files in 2,000 directories had expired, one of 18 nodes was rolled back to 0.2.0, and a node was added. An intact
  dataset then raised `DataLostError` in 4 of 5 runs, also after the next upgrade.
- **Cause:** It is a regression of [the fix for forgotten losses](bug-crashes-after-rollback-forget-lost-files.md). By the code, a state transfer converts the
  tombstone for omitted markers to a reset time, even if other sources supply the complete loss table.
- **State:** No fix was attempted. The transfer could apply that tombstone only if no source has the table. The earlier fix stays, because
  the bug that it removed was silent.
- **Test:** `test_new_member_beside_a_rolled_back_node_reports_no_loss_in_an_intact_directory`, expected to fail. It rolls back and then restarts all nodes, so that change alone would not satisfy it.
