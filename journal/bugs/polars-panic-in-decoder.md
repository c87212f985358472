# A Polars panic was no DecodeError

- **Found by:** independent tester (a model), clients
- **Symptom:** A value that made the Polars of the reader panic did not count as a miss.
- **Cause:** `PanicException` does not derive from `Exception`.
- **Fix:** The codec converts it.
- **Cost:** None.
- **Test:** `test_polars_panic_in_the_reader_is_a_decode_error`
