# A rollback to 0.2.0 made intact datasets raise

- **Found by:** independent tester (a model), recovery.
- **Symptom:** After 10,000 files in 2,000 directories had expired, one of 18 nodes was rolled back to 0.2.0, and a node was added. An intact
  dataset then raised `DataLostError` in 4 of 5 runs, also after the next upgrade.
- **Cause:** It is a regression of [the fix for forgotten losses](crashes-after-rollback-forget-lost-files.md). A group with too many markers got one
  tombstone for all of them, which a state transfer converts to a reset time.
- **Fix:** The node merges its markers until they fit, as a full loss table does, and stores those. They cover only directories that resemble the ones with losses.
  A source that sends merged markers counts as failed until all other members have been asked, and a node that has its own table ignores them.
- **Failed attempt:** That preference alone. With fewer than S exact sources, the tombstone still applied.
- **Rejected:** Ignoring the tombstone if one source has a table. That source may itself have run 0.2.0 during the losses. Merging for each group, which visits all markers once per group during the pause.
- **Cost:** One more page from each such source. If most members rolled back, the [effects of merged markers](../../docs/datasets.md#lost-files) can begin at 17 directories.
  The single tombstone remains for a node that has no memory for the others; it did not occur in a run with three full nodes.
- **Tests:** `RollbackTransferTest`, `test_new_member_among_rolled_back_nodes_reports_no_loss_in_an_intact_directory`, and the mutation `transfer-from-rolled-back-source`.
