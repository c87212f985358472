# Four programs that worked with 0.3.0 raised

- **Found by:** independent tester (a model), datasets
- **Symptom:** (1) A `parquet_dataset` after an append. (2) A CSV file named `load.sql`. (3) A write to `a//t`. (4)
  The second execution of a prepared `COPY` to `.csv.gz`.
- **Cause:** (1) Any change of `_metadata` counted as a rewrite. (2) The first write closed each file of that name.
  (3) Such paths were rejected. (4) The first execution consumed the record of the temporary key, which DuckDB asks
  for only once.
- **Fix:** (1) Opening `_metadata` records the version of each file below it. (2) Only SQL text is saved early, and
  the file stays open. (3) Empty and `.` components are removed, unless keys with that spelling are stored. (4) The
  record stays.
- **Cost:** (1) A listing for each open of `_metadata`. (3) A listing for each use of such a path. A write with `..`,
  or beside stored keys of such a spelling, still raises.
- **Test:** `test_pyarrow_dataset_from_a_metadata_file_is_readable_after_an_append`,
  `test_csv_file_can_have_the_name_of_an_export_script`, `test_path_with_an_empty_component_names_the_normalized_key`
  and `test_prepared_compressed_copy_is_saved_each_time`.
