# A failed prefix delete made an incomplete dataset read as complete

- **Found by:** independent tester (a model), Python.
- **Symptom:** Three of ten partitions had expired. With 7 of 24 nodes paused, `delete_prefix` failed and deleted no file. pandas then
  returned 700 of 1,000 rows. Release 0.3.0 has this only for markers; [a later fix](deleted-dataset-keeps-lost-names.md) added the names.
- **Cause:** Members removed their lost keys and markers when they answered the listing, before any delete. The client also deleted
  lost keys and values in one pass.
- **Fix:** The client deletes the values, then the lost keys, and then sends a second listing with the appended field `removes_losses`.
  That listing invalidates no lease, because a caller may already be computing a deleted key again.
- **Regression:** A tester found that a failure of that listing was `unavailable`, which means no effect. It is now `outcome_unknown`
  (`PrefixDeleteThatFailsAfterItsDeletesHasAnUnknownOutcome`).
- **Cost:** One more listing for each prefix delete. With a client or nodes of 0.3.0, the first listing still removes the markers.
- **Test:** `LossListingTest.FailedPrefixDeleteKeepsTheLostKeysAndMarkers`; the mutation `prefix-delete-removes-losses-first`.
