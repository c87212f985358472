# A pattern got a part of a failed bulk operation

- **Found by:** review of the documents.
- **Symptom:** A `cp` of 302 files failed after 101. `target/*/*.json` then returned one of its two files, as on disk.
- **Cause:** Only the next 128 targets are lost files, and the pattern matched none of them.
- **Fix:** A longer operation first stores a manifest, with a 4-byte hash of each key, in the common directory. A listing with both finished and pending files
  has marked ones, and only a listing with an expired file looks for manifests. `find` and `glob` then add a lost placeholder to each directory of their result
  that has a file of the operation. Other files stay readable. An evicted manifest covers its whole directory.
- **Failed attempts:** Marking every target overflowed the loss tables, so that [a successful copy raised](bulk-copy-leaves-incomplete-dataset.md).
  With one placeholder for a `glob`, DuckDB's partition filter skipped it. With none beside a marked file, 3 of 1,302 concurrent reads
  opened that file after its copy, and returned a part.
- **Cost:** A set and a delete for each such operation. With an expired file, a listing is repeated once more, and each directory level adds one:
  a `glob` of 601 files took 18 instead of 13 ms in one run. If a failed copy is completed by other writes, its manifest stays until the directory is deleted,
  and applies again once one of its files expires.
- **Follow-up:** An independent tester (a model) found that a manifest made `DIRECTORY//PATTERN` match nothing, that it outlasted a repetition with other files,
  and that PyArrow ignored a placeholder named after `_SUCCESS`. These are fixed, at the cost of a listing after each such copy. [Another gap](pending-partitions-read-empty.md) was closed later.
- **Test:** `test_pattern_of_a_failed_bulk_copy_gets_all_its_files_or_raises`, and the tests after it.
