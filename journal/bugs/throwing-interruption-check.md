# An exception of is_interrupted left its call running

- **Found by:** independent tester (a model), core.
- **Symptom:** `ClientOptions::is_interrupted` threw during a `GetInto`. A later `Get` blocked, and release 0.3.0 aborted.
- **Cause:** The exception unwound the stack to which the running call refers.
- **Fix:** Like that of an allocator, it cancels the call, and propagates once the call has ended.
- **Cost:** None.
- **Test:** `CallWaiterTest.ExceptionOfTheInterruptionCheckFollowsTheEndOfTheCall`.
