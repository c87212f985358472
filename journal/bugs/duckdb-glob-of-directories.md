# DuckDB could not read DIRECTORY/** or DIRECTORY/

- **Found by:** independent tester (a model), Python.
- **Symptom:** Both raised "the cache has no such key" for an intact dataset. They work on disk.
- **Cause:** DuckDB's `glob` also returned directories, which it then opened as files.
- **Fix:** It returns only files.
- **Test:** `test_pattern_that_matches_directories_reads_their_files`.
