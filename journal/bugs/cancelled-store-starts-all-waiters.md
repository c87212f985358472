# Cancelling a holder during its store made all waiters compute

**Found by** an independent tester (a model), client, as a lead.

**Symptom.** All 20 waiters of a key computed it after its holder was cancelled.

**Cause.** Every failed store reported its result as unstorable, which tells waiters that waiting is useless.

**Fix.** An interrupted store releases the lease normally, so one waiter takes over.

**Cost.** None.

**Test.** `test_one_waiter_takes_over_from_a_holder_that_is_cancelled_during_its_store`.
