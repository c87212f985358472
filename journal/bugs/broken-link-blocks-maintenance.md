# One broken link blocked checkpoints and drains

**Found by** an independent tester (a model), as a lead from reading the code. On 20 processes of 0.3.0 with two firewalled pairs, a drain still had 3 slots after 75 s. It now takes under 15 s.

**Symptom.** While a group's coordinator could not reach one member, no tombstone was dropped and no drain of the group ended.
After 60 s, the coordinator had that member's chunks decoded on spares, and the member took over and freed them: 6,000 decodings
in 5 minutes for 40 objects. A broken link between a drained node and its replacement also blocked the drain.

**Cause.** A checkpoint needs every member, and the coordinator called each only directly. The controller reached both nodes, so it
replaced neither. A copy named only its source, and a failed task was forgotten until the next round, which tried the same holder.

**Fix.** After a failed probe, the coordinator also probes through a random node that answered, and sends the round through a relay
that works. A member that reports failed reads gets all holders with its copies from a source. It repeats a failed task at once
without the failed holder, and so decodes.

**Cost.** One more probe in each round for a silent node that the map calls up. One appended byte in the probe's reply. Nodes of
0.3.0 relay none of these requests. An optional move between the two ends of the link, or the removal of a duplicate, still waits for it.
A member that only a relay reaches counts as a holder, so its chunks are rebuilt only once the controller replaces it.

**Tests.** `BrokenLinkTest`.
