# A Polars frame of one row was stored empty

- **Found by:** independent tester (a model), clients
- **Symptom:** With Polars 1.17, one row selected from a concatenated frame came back as none.
- **Cause:** `DataFrame.rechunk` kept chunks of 0 and 1 rows, and `to_arrow` exported only the first.
- **Fix:** Such columns are rechunked separately, and an export with another row count is refused.
- **Cost:** None measured.
- **Test:** `test_polars_row_in_a_later_chunk_is_kept`, with Polars 1.17
