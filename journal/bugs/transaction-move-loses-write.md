# A move in a transaction lost that transaction's write

- **Found by:** independent tester (a model), datasets
- **Symptom:** A transaction overwrote a file and moved its directory. The target had the old value, and the
  new one was deleted. Two `delete_matching` writes in one transaction kept both sets of rows.
- **Cause:** Copies and deletes were planned and read at the call, but applied at the end.
- **Fix:** `cp`, `mv`, `rm` and partition replacements are planned at the end, in order. A missing source
  still raises at the call unless the transaction may write it.
- **Cost:** A copy in a transaction takes the value at its end.
- **Test:** `test_transaction_applies_its_changes_in_order` in `test_python_filesystem_paths.py`.
  `test_last_replacement_in_a_transaction_wins` in `test_python_filesystem_writes.py`.
