# memoize shared seeded draws of forked workers

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** A process with another NumPy seed got the first process's numbers from a forked pool.
- **Cause:** Only the parent's generator was observed.
- **Fix:** Each task observes its worker's generators and reports to the call. Pickling a global generator
  counts as a draw.
- **Cost:** Each task reads the generators' states twice.
- **Test:** `test_seeded_draw_of_a_forked_worker_is_not_shared` and
  `test_draw_of_a_worker_that_an_earlier_task_seeded_is_not_stored`.
