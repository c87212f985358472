# A rollback to 0.2.0 makes intact datasets raise (partly open)

- **Found by:** independent tester (a model), recovery.
- **Symptom:** After 10,000 files in 2,000 directories had expired, one of 18 nodes was rolled back to 0.2.0, and a node was added. An intact
  dataset then raised `DataLostError` in 4 of 5 runs, also after the next upgrade.
- **Cause:** It is a regression of [the fix for forgotten losses](bug-crashes-after-rollback-forget-lost-files.md). By the code, a state transfer converts the
  tombstone for omitted markers to a reset time, even if other sources supply the complete loss table.
- **Fix:** A source that sends that tombstone counts as failed until all other members have been asked. The transfer still needs S complete sources, so it
  hides no loss that another choice of sources would not.
- **Rejected:** Ignoring the tombstone if one source has a table. That source may itself have run 0.2.0 during the losses.
- **Cost:** One more page from each such source.
- **Open:** If fewer than S members without the tombstone answer, it still applies. The omitted markers are then in no reply, so the only alternative to the error is a
  silently incomplete dataset. Tombstones for all markers would avoid it, but each group would need its own copy of the node's shared markers, without a memory limit.
- **Tests:** `RollbackTransferTest` and the mutation `transfer-from-rolled-back-source`. `test_new_member_among_rolled_back_nodes_reports_no_loss_in_an_intact_directory` is expected to fail.
