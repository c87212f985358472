# mv deletes a write that just precedes its delete (open)

- **Found by:** review of [an earlier fix](bug-move-semantics.md).
- **Symptom:** A source is overwritten between the last lookup of `mv` and its delete. Neither path has the new value.
- **Cause:** The lookup and the delete are two calls.
- **Why no lookup helps:** A delete takes a new version, which overrides every write that was reserved before it, even one that is still uploading.
- **Failed attempt:** A prototype in the simulator wrote back tombstones just above the copied version, as an eviction does. That needs no consensus, contrary to
  an earlier argument here, and a later write survived. But `mv` of several files first marks them as lost. The next checkpoint drops a tombstone of so old a version,
  and its floor then rejects the delete. The source of a successful move stayed a lost file in 3 of 20 trials with 1 s between mark and delete, and in 20 of 20 with 10 s.
- **Not built:** `mv` of one file needs no mark, and its delete worked in 20 of 20 trials. It would be a new kind of write, which neither `spec/` nor the
  simulator's workload has, and listings could not rely on its tombstone for [2.5 s](bug-listing-misses-replaced-partition.md).
- **Test:** `test_move_keeps_a_write_that_just_precedes_its_delete`, expected to fail.
