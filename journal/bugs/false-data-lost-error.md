# An intact dataset raises DataLostError (open)

- **Found by:** review of the documents.
- **Symptom:** listing an intact directory raises until it is deleted and rewritten. No wrong row is returned, and
  named files stay readable.
- **Test:** `test_intact_dataset_is_readable_after_a_reset_of_other_groups` in `test_python_filesystem_losses.py`,
  expected to fail.

| trigger | why the error stays |
| --- | --- |
| The dataset is older than a group's reset. | Two histories differ only in one file of that group, which no surviving member has seen. Their states are equal, so a listing that succeeds in one returns a partial dataset in the other. Only a second record of each file in another group would tell, and not for files that are already stored or written by `set`. |
| Its siblings' markers were merged. | The table is bounded, so two sets of lost directories share a state. Raising is the safe choice for both. |

A third trigger is fixed: new members copied the marker of a member that had missed a prefix delete, until S members
had it. Members now keep a dated record of the delete, which new members copy and a reload keeps, and which ends
older markers. Keeping only the markers that all S sources have would drop real ones, because a source can still have
the key's name. The records take at most 64 KiB; without its record, a directory raises as before. Test:
`LossListingTest.NewMembersDoNotCopyTheMarkerOfAMemberThatMissedAPrefixDelete`.

A merged marker compares a file's creation time, or that of a delete, with the time of the loss. A reset [needs no clock](../reset-order.md).
