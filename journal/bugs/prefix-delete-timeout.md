# A prefix delete timed out while it waited for its turn

**Found by** an independent tester (a model), client.

**Symptom.** Behind 3,000 queued sets, `delete_prefix` failed with an unknown outcome on a healthy cluster.

**Cause.** `BulkDeleteOperation` ran its own timeout, which included the time that its deletes waited for admission.

**Fix.** Only the single deletes have a timeout.

**Cost.** None.

**Test.** `WriteOperationTest.BulkDeleteOutlastsItsWaitForAdmission`.
