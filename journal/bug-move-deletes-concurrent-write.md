# mv deletes a write that just precedes its delete (open)

- **Found by:** review of [an earlier fix](bug-move-semantics.md).
- **Symptom:** A source is overwritten between the last lookup of `mv` and its delete. Neither path has the new value.
- **Cause:** The lookup and the delete are two calls.
- **Why the file system cannot fix it:** A write can follow any last lookup, so the nodes would have to compare the version. That is a
  compare-and-swap, which needs consensus, and a key is a quorum register. A lease makes only a set conditional, which would leave a lost file
  in place of each source.
- **Test:** `test_move_keeps_a_write_that_just_precedes_its_delete`, expected to fail.
