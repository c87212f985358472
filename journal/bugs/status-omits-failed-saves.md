# `status` did not report that the controller's store failed

- **Found by:** an independent tester (a model), from the code.
- **Cause:** Only the controller's log and a counter had the error, such as that of a state above etcd's request limit.
- **Fix:** The leader's status has the last error, and `status` warns.
- **Cost:** An appended field.
- **Test:** `DeclarationThatTheStoreCannotSaveIsNotConfirmed`.
