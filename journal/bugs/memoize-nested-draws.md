# A seeded caller got the unseeded draws of an inner memoized call

- **Found by:** independent tester (a model), memoize.
- **Symptom:** The outer result had no condition if the inner calls were hits in a thread pool, or drew in a
  worker.
- **Cause:** These draws leave the process's generator unchanged, and were reported only within one context, or
  not at all.
- **Fix:** A hit and a finished call report their draws to the enclosing calls, or to all active calls if there
  is none.
- **Test:** `test_draw_of_a_hit_in_a_thread_is_a_condition_of_the_caller` and
  `test_draw_of_an_inner_call_in_a_worker_is_a_condition_of_the_caller`.
