# Queued computations took a lease from each other forever

- **Found by:** independent tester (a model), Python.
- **Symptom:** Two callers of one key never returned while the default executor had a backlog of over 1 s.
- **Cause:** Each [released its lease after 1 s](queued-computation-keeps-lease.md), and found it taken by the other,
  queued caller when it got a thread.
- **Fix:** After that has happened, the process's computations of the key keep their lease for twice that queue delay,
  as long as the delayed call lasts. A deadlocked executor starts no job, so it does not increase the delay.
- **Rejected:** Releasing once for each call: the executor can deadlock during the second attempt. Computing without the
  lease: its holder may be running.
- **Cost:** A deadlock that follows a backlog lasts longer. Processes do not share the delay, so with a backlog in
  each, every process can hold the lease for 1 s before one computes.
- **Test:** `test_queued_callers_of_one_key_do_not_take_over_forever`
