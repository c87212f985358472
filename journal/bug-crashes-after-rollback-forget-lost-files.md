# Crashes after a rollback to 0.2.0 forget lost files (open)

- **Found by:** independent tester (a model), datasets
- **Symptom:** After a rollback to 0.2.0, each of 3 nodes was killed and restarted in turn. After the next upgrade, `find`
  listed 50 of 60 files without an error. One crashed node loses nothing.
- **Cause:** The rows that [keep the loss table](bug-rollback-forgets-lost-files.md) are local to a node. Release 0.2.0
  loses them in a crash, and repair does not copy them.
- **Why it is open:** That release cannot be changed, and once every copy is gone, the nodes' state equals that of a
  cluster without losses. No fix was attempted. The names could be stored as ordinary values before the rollback, which
  0.2.0 repairs, but also lists and evicts. A reset time at each upgrade would make every earlier dataset raise.
- **Test:** `test_lost_files_outlast_a_rollback[True]` in `test_upgrade.py`, expected to fail.
