# DuckDB's compressed COPY saved nothing

- **Found by:** independent tester (a model), datasets
- **Symptom:** `COPY` to `.csv.gz` reported 1,000 rows and left the old value, or none. `EXPORT DATABASE` lost
  `schema.sql` and `load.sql`.
- **Cause:** DuckDB releases those files without `close`, and the finalizer discarded them.
- **Fix:** DuckDB's calls go to an adapter. They are recognized because native code looks a method up and
  calls it within one instruction of the Python frame. The adapter reports every `.gz` or `.zst` file as
  present, so that DuckDB writes a temporary file, and sets the value in the move that follows a success. A
  compressed stream without a temporary file raises. The two scripts are set in their only write.
- **Rejected or failed:** A set in the finalizer cannot fail the statement. A set at the end of the gzip or
  Zstandard stream was built, and saved 399,360 rows of a failed `COPY`: the destructor ends the stream too,
  and in DuckDB 1.5.1 partitioned and batch copies make the same calls after a failure as after a success.
- **Cost:** A compressed file that is in no directory raises, because DuckDB derives an invalid temporary path.
  Partitioned and exported compressed CSV or JSON raises. A writer of a DuckDB extension that never
  closes an uncompressed file would still only cause a logged warning; CSV, JSON, Parquet and blob files are
  closed.
- **Test:** `test_compressed_copy_is_saved`, `test_copy_fails_if_its_set_fails`,
  `test_exported_database_is_complete` and `test_compressed_copy_without_a_temporary_file_is_rejected` in
  `test_python_filesystem_duckdb.py`.
