# A queued computation kept its lease from the waiters that filled the executor

- **Found by:** independent tester (a model), clients
- **Symptom:** Calls in `asyncio.to_thread`, or on a helper thread of a computation, waited forever for a key whose
  computation was queued behind them. The renewed lease blocked the key in the whole cluster.
- **Cause:** Only waits in the context of a computation were detected.
- **Fix:** A computation that has been queued for 1 s releases its lease, whoever waits. It keeps its position, and
  requests the lease again on its thread, without waiting. If another caller has taken over, it waits on the loop.
- **Rejected:** An extra thread for any waiter of the key. The waiter may be outside the executor, which is then
  busy with a computation that relies on being the only one.
- **Cost:** One release and one more lease request for such a computation. Its `wait_timeout` starts again.
- **Test:** `test_waiter_outside_a_computation_takes_over_from_a_queued_one`, `test_long_queue_computes_each_key_once`
