# A pattern gets a part of a failed bulk operation (open)

- **Found by:** review of the documents.
- **Symptom:** A `cp` of 302 files fails after 101. `target/*/*.json` then returns one of its two files, as on disk.
- **Cause:** Only the next 128 targets are lost files, and the pattern matches none of them.
- **Failed attempt:** Marking every target overflowed the loss tables, so that [a successful copy raised](bug-bulk-copy-leaves-incomplete-dataset.md).
  No smaller set suffices, because a pattern can select a finished file and any unmarked one.
- **Not built:** A stored list of the pending targets, which listings add as lost files. It would be a new format, can itself be evicted,
  and cannot hide the old value of a target.
- **Test:** `test_pattern_of_a_failed_bulk_copy_gets_all_its_files_or_raises`, expected to fail.
