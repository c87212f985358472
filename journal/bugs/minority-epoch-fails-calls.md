# A change that only cut-off nodes had received made calls fail

**Found by:** an independent tester (a model), core, in a recorded history.

**Symptom:** The controller and 3 of 20 nodes were cut off from the other nodes as a drain started, and the client reached all of them.
In 35 s, 2 or 3 of 15 listings were `unavailable`, and sets took up to 13 s or were refused. No answer was wrong. 0.3.0 has it too.

**Cause:** Only the cut-off members have the joint configuration, and the others reject its epoch. The client falls back to an older map,
but the first reply of a cut-off member brought the joint configuration back, and `QuorumCall` then dropped its pending requests.

**Fix:** A call moves to another epoch at once only if its accepted and pending requests are no quorum. Otherwise it moves at its next retry.
A quorum still answers in one epoch, as it would have if the network had delayed the rejection.
The [delays](minority-epoch-delays-calls.md) remain.

**Cost:** If members are silent during a change, a call can reach the new epoch one retry delay later, which is 1 ms at first.

**Tests:** `MinorityEpochTest`.
