# AsyncClient hung on a reader that the event loop feeds (partly open)

- **Found by:** independent tester (a model), clients
- **Symptom:** `set_object`, or a coroutine's result, blocked the loop forever.
- **Cause:** The fix for DuckDB's results read every `RecordBatchReader` on the loop's thread.
- **Fix:** A reader that cannot be DuckDB's, because `duckdb` is not imported or it is a subclass, is read on a
  conversion thread. Any other is read on a new thread, and the loop is blocked only until that
  thread waits in `threading`, outside fsspec.
- **Later fix:** The loop also continues if Python code on that thread is in a call of a method named `get`, and used no CPU time for 1 s.
- **Open:** With `duckdb` imported, another wait in C code, such as that of `iter(simple_queue.get, None)`,
  is not detected. DuckDB's reader and one from `from_batches` have the same type and
  no visible referents, and another query ends DuckDB's without an error, so a wrong guess would store a truncated table.
- **Failed attempt:** Reading the reader's C++ class from its virtual table. `from_batches` over a DuckDB reader has the class of one that a queue feeds,
  and another query cut it from 3,000,000 rows to 1,000,000 without an error. `from_stream` over a queue has the class of DuckDB's.
- **Cost:** With `duckdb` imported, such a call blocks the loop for 1 s. A generator that reads from DuckDB and also waits
  in `threading` is not protected from other queries.
- **Test:** `test_event_loop_can_feed_a_reader`; `test_event_loop_can_feed_a_reader_that_waits_in_c_code`, whose `builtin_iterator` is expected to fail
