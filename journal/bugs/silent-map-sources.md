# A call timed out on silent map sources, although a node had answered

**Found by** the simulator, seed 7038438 at `ef2596d`, which had been closed without a cause.

**Symptom.** On a healthy cluster, a get with a timeout of 1 s failed with "the request is for another incarnation of this node".

**Cause.** Every member that the client knew had left. It fetched the map from a standby with an old one, and then three times from
destroyed machines, but never from the restarted node that kept rejecting its requests. The defect had outlasted the seed: the
scripted execution failed for 5 of 20 random streams.

**Fix.** A node that rejects a request as not its own is the next map source, in at most every second fetch.

**Test.** `SilentMapSourceTest`.
