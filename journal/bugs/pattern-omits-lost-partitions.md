# A pattern omitted lost partitions

- **Found by:** independent tester (a model), datasets
- **Symptom:** Two years of `sales/hour=YYYY-MM-DD-HH/` expired, and another process appended one file to a day. DuckDB
  and Dask read `sales/hour=2025-01-13*/*.csv` and returned 1 row of 25, for 16 of 20 days. `hour=*` raised.
- **Cause:** `FindIncompleteDirectory` looked only for markers that start with the listed prefix. The merged marker
  `sales/hour=2025-01*` is shorter.
- **Fix:** If the prefix ends within a name, a merged marker in the prefix's directory that covers it counts too. That
  directory has certainly lost files. The nodes decide it, so it also applies to clients of 0.3.0.
- **Cost:** Such a pattern also raises if it selects only new or rewritten directories, until their parent is deleted.
  A directory that is named in full [does not raise](forgotten-dataset.md).
- **Test:** `test_pattern_for_directories_whose_markers_were_merged_raises` in `test_python_filesystem_losses.py`, and
  `LossTableTest.MergedMarkerInADirectoryAppliesToALongerPrefixOfItsSubdirectories`.
