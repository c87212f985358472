# A replacement used the listing of an earlier write

- **Found by:** independent tester (a model), datasets
- **Symptom:** `delete_matching` kept a file that was appended less than a second after the previous
  replacement.
- **Cause:** The shared listing belonged to the file system and outlived its write. It also answered `isdir`
  and `isfile`.
- **Fix:** The listing belongs to one `write_dataset` call, and is taken at its first set. DuckDB's `isdir` of
  a Hive partition needs no listing, because an absent partition counts as empty.
- **Cost:** Other callers' `isdir` of a partition always lists.
- **Test:** `test_replacement_deletes_a_file_that_was_appended_since_the_previous_one` in
  `test_python_filesystem_writes.py`.
