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
| S members were replaced after one missed a prefix delete. | Not impossible, and not built. Keeping only the markers that all S sources have would drop real ones, because a source can still have the key's name instead of a marker. It needs a dated record of each prefix delete in the loss table, its pages and the handover. |

The first two compare a file's creation time with the time of the loss. Versions cannot replace those clocks,
because each group has its own, and the reset group's is lost.
