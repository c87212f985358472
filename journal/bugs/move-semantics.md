# mv lost or misplaced files

- **Found by:** independent tester (a model), datasets, as leads; the last case in a review of fsspec's rules
- **Symptom:** `mv` deleted a source that was overwritten after its copy, did nothing for a directory without
  `recursive`, and gave a permanent file the file system's TTL. A top-level file that was moved to `dir/`
  became the key `dir`, which the next such move overwrote.
- **Cause:** The delete was unconditional, a missing TTL counted as unspecified, and fsspec's `other_paths`
  takes a top-level name for its own parent.
- **Fix:** `mv` compares the version before each delete, moves directories, and keeps the absence of a TTL.
  The targets are derived here.
- **Cost:** One lookup for each moved file. A write between that lookup and the delete was still removed,
  until [a later fix](move-deletes-concurrent-write.md).
- **Test:** `test_move_keeps_a_source_that_was_overwritten_after_its_copy`,
  `test_move_of_a_directory_needs_no_option_and_adds_no_ttl` and
  `test_top_level_paths_keep_their_names_in_the_target_directory` in `test_python_filesystem_paths.py`.
