# An append ran the deletes of a failed replacement

- **Found by:** independent tester (a model), datasets
- **Symptom:** After a failed `delete_matching` write, an append through the same file system deleted old
  partitions.
- **Cause:** The deferred deletes belonged to the file system, and waited for any later file of the partition.
- **Fix:** They belong to the frame of the running `write_dataset` call, which must have `delete_matching`,
  the calling handler and a matching directory. Without such a call, PyArrow's deletes run at once.
- **Rejected or failed:** State in the `FSSpecHandler` would outlive the call if the user shares a
  `PyFileSystem`.
- **Cost:** Each file that PyArrow opens for writing inspects the stacks of all threads.
- **Test:** `test_append_after_a_failed_replacement_deletes_nothing` in `test_python_filesystem_writes.py`.
