# A repeated set_object stored an empty table

- **Found by:** independent tester (a model), clients
- **Symptom:** The retry of a refused call with a `RecordBatchReader` stored no rows.
- **Cause:** The first call had consumed the reader, and an ended reader looks like an empty one.
- **Fix:** The package remembers the readers that it consumed, and raises `ValueError` for them. It cannot
  detect rows that the caller has read.
- **Cost:** None.
- **Test:** `test_repeated_call_does_not_store_a_consumed_reader`
