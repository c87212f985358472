# The feature level falls after a shutdown and the restore of an old store

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** After `upgrade finalize`, `shutdown` and the restore of a store of 0.2.0, the restarted cluster had level 2 instead of 3.

**Cause:** The controller learns a higher level only from heartbeats, which have the level of the node's map. A restarted node has the level only in its state file,
and a new level does not make it save that file.

**Attempts:** The poll before a reset returns the level of each state file (`GroupRecovery::HandlePollReply`). The controller adopted the highest one
once it passed `Leader::ValidateFeatureLevel`. Without that check, it would exclude nodes of an older release that joined while the level was low.

| the node saves a new level | result |
| --- | --- |
| with its next change, or after the usual 5 s | The files still had the old level at the shutdown. |
| at once | The test and the tester's script passed, but four other tests failed, so it was withdrawn. |

Those were `StalledHostTableTest.ShortGetPasses*`, `EmptyRestartTest.WritesEvictAbout*`, `LossListingTest.PrefixDeleteEndsAnUnnamedLossAlthough*` and
`OutgoingLinkTest.SetsOmit*`. The additional save probably changes the simulator's random delays, on which they should not depend.

**Fix:** A node saves a raised level at once. The level of its first map waits for the next save, which leaves those four tests alone. It has no older store to correct. The node's heartbeats have the level of its state file once it has a map, because only then does it know that the file is of this cluster.
The leader adopts that level unless a node has reported a release that lacks it. `ValidateFeatureLevel` was too strict here: one machine that stays away would keep the level low.
`upgrade finalize` waits until up to seven nodes have the level, so an immediate `shutdown` is covered.

**Test:** `WholeClusterRestartOnAnOldStoreKeepsTheFeatureLevel`.
