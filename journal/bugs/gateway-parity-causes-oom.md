# The reservation for parity failed pipelined GETs

**Found by:** an independent tester (a model), gateway.

**Symptom:** Two pipelines each had three `GET`s of 64 MiB and then 41 MiB of `SET`s. At the recommended `--memory`, a `GET` got
`OOM` in 5 of 5 rounds on a healthy cluster.

**Cause:** The new [reservation for parity](gateway-above-memory-limit.md) left room for one pipeline's queue. Both `GET`s
waited while they held their queues, and the budget failed one.

**Fix:** A `GET` whose wait fails repeats it without the parity, and a deadlock ends such a wait before any other. Leaving room for
two queues was rejected: the largest values would then never reserve their parity.

**Cost:** If that `GET` does have to decode, 32 rows of its parity have no reservation.

**Tests:** `test_parity_of_a_get_does_not_cause_oom_beside_two_queued_pipelines` and `BufferBudgetTest.DeadlockEndsTheWaitThatHasAFallback`.
