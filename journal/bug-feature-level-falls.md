# The feature level falls after a shutdown and the restore of an old store (open)

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** After `upgrade finalize`, `shutdown` and the restore of a store of 0.2.0, the restarted cluster had level 2 instead of 3.

**Cause:** The controller learns a higher level only from heartbeats, which have the level of the node's map. A restarted node has the level only in its state file.

**Attempt:** None. The poll before a reset already returns the level of each state file (`GroupRecovery::HandlePollReply`). The controller could adopt the highest one
once it passes `Leader::ValidateFeatureLevel`. Without that check, it would exclude nodes of an older release that joined while the level was low.

**Test:** `FeatureLevelKnownIssueTest`, which is expected to fail.
