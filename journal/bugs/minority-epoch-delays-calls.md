# A change that only cut-off nodes have received delays calls (open)

**Found by:** an independent tester (a model), core, with the [failed calls](minority-epoch-fails-calls.md) of the same partition.

**Symptom:** With 32 groups, gets took up to 1 s, sets 2 s and listings 6 s while the partition lasted.

**Cause:** Each reply of a cut-off member puts the joint configuration into the client's view. The next round starts in that epoch,
and falls back only after 250 ms and a map from the majority. A listing reports one failing group at a time, so its delay grows with their number.

**Attempt:** Letting a round complete in its epoch ended the errors, and shortened the longest set from 13 s to 2 s. It does not keep the epoch out of the view.

**Not attempted:** Adopting an epoch that has failed only once its reporters leave the older one without a quorum. Uploads would then have to treat
those members as unreachable, and a fallback during an ordinary change would delay the right configuration.

**Test:** `MinorityEpochKnownIssueTest`, which is expected to fail.
