# A task that compute started could not read the key

- **Found by:** independent tester (a model), client
- **Symptom:** `get_or_compute` raised "would wait for its own result" for the life of the task.
- **Cause:** The task inherited the context variable of enclosing computations.
- **Fix:** An entry counts only until `compute` has ended. Before that the call still raises, because
  `compute` may be waiting for the task.
- **Cost:** None measured.
- **Test:** `test_task_started_by_compute_can_read_its_key`
