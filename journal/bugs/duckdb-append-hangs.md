# A partitioned APPEND of compressed files never ended

- **Found by:** independent tester (a model), datasets
- **Symptom:** `COPY ... (PARTITION_BY ..., APPEND)` looped for names that end with `.gz` or `.zst`.
- **Cause:** DuckDB tries random names until one is absent, and `isfile` reported each compressed name as present.
- **Fix:** The second of two consecutive names that differ only in a UUID gets the true answer. Parquet is then saved,
  and compressed CSV or JSON raises, as with any `PARTITION_BY`.
- **Cost:** None.
- **Test:** `test_partitioned_append_of_compressed_files_ends` in `test_python_filesystem_duckdb.py`.
