# A deleted dataset kept lost names

- **Found by:** independent tester (a model), datasets
- **Symptom:** On 20 nodes, 12,000 files expired. After `rm(recursive=True)` and one write, `find` returned 1 to 72
  files, varying between calls.
- **Cause:** Each member turns names into markers on its own, so only a few may have a name. A prefix delete deletes the
  keys that its quorum lists, and a later listing with another quorum reported the others.
- **Fix:** A member removes its names with the prefix when it answers the [second listing](failed-prefix-delete-forgets-losses.md) of a prefix delete.
- **Cost:** A member that misses that request can still keep a name that no member
  of the quorum has. Deleting that file, or the directory again, ends the error.
- **Test:** `LossListingTest.PrefixDeleteRemovesLostKeysThatOnlyMembersOutsideItsQuorumHave`.
