# delete_matching kept the old rows behind a subclass

- **Found by:** independent tester (a model), datasets
- **Symptom:** With a subclass that overrides `open`, or the handler's `open_output_stream`, a partition had the rows
  of both writes. So it had with `simplecache` in a transaction.
- **Cause:** The deletes were deferred by one check of the stack and run by another, which gave up at any unknown
  frame.
- **Fix:** A new file runs the deletes if the call's handler is opening it, or if its name matches
  `basename_template`, whatever lies between. Deletes are deferred only if each wrapper is known to pass its files on
  before `write_dataset` returns. Otherwise they run at once. A replacement also starts with a delete of its marker
  key, so that a cache that refuses deletes keeps the old rows readable, as in 0.3.0.
- **Cost:** One more delete for each replaced partition.
- **Test:** `test_replacement_deletes_the_old_rows` and `test_failed_replacement_keeps_the_old_rows` in
  `test_python_filesystem_wrappers.py`; `test_failed_replacement_of_partitions_raises_and_keeps_their_rows` in
  `test_python_filesystem_writes.py` is that of 0.3.0 again.
