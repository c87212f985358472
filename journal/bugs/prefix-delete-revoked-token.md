# A prefix delete reported no effect after a revocation

- **Found by:** independent tester (a model), Python, as a lead.
- **Symptom:** The write token was revoked during `delete --prefix`. It exited with 3, which means that the write had no effect, although keys were deleted.
- **Cause:** The call passed on the `kUnauthenticated` of one key's delete, or of the final removal of the loss markers.
- **Fix:** Once any delete has sent its commit, that error is `kOutcomeUnknown` too. The gateway's `DEL` already did so.
- **Cost:** None.
- **Tests:** `WriteOperationTest.PrefixDeleteIsUnauthenticatedOnlyWithoutAnEffect` and `BulkDeleteIsNotUnauthenticatedOnceACommitIsSent`.
