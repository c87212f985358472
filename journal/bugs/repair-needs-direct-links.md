# Repair waited while many links between nodes were broken

**Found by** a developer (a model), from a lead in the code, and by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A member crashed, and its replacement could not reach four of the other 15 members. After 3 minutes, 26 of 40 objects still
lacked a chunk. On 20 processes with four broken links, two losses of three nodes, 80 s apart, lost 25 of 600 objects.

**Cause.** Decoding reads k holders directly. The coordinator reached every node, so each round assigned the same tasks to the replacement.

**Fix.** A node whose tasks have reached too few holders for 30 s reports no free memory to coordinators for the next 3 minutes.
They assign its chunks to spares, as they do for a full node. No message changes. The tester's script then lost none, in one run each
with three and four broken links.

**If no spare reaches k holders either,** such a node gets the tasks as the last resort, and then reads through relays. A relay buffers one
window for each read, within `--memory`, and evicts nothing for it. Relays alone restored only 501 of 520 chunks in a cluster with two halves:
quarantines had lowered N to 10, and the copies from the quarantined nodes took every free member. With fewer members than chunks, missing chunks now choose first.

**Cost.** The chunks are copied to their positions later. A relayed read doubles the traffic, so it starts only after those 30 s. Nodes of 0.3.0 do not relay it.

**Tests.** In `BrokenLinkTest`: `OtherMembersDecodeForAReplacementThatReachesTooFewHolders`, `RepairCompletesIfNoSpareReachesEnoughHolders` and `RelaysCarryChunksOfSeveralWindows`.
