# Repair waits while many links between nodes are broken (open)

**Found by** a developer (a model), from a lead in the code, and by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A member crashed, and its replacement could not reach four of the other 15 members. After 3 minutes, 26 of 40 objects still
lacked a chunk. On 20 processes with four broken links, two losses of three nodes, 80 s apart, lost 25 of 600 objects.

**Cause.** Decoding reads k holders directly. The coordinator reached every node, so each round assigned the same tasks to the replacement.

**Partial fix.** A node whose tasks have reached too few holders for 30 s reports no free memory to coordinators for the next 3 minutes.
They assign its chunks to spares, as they do for a full node. No message changes. The tester's script then lost none, in one run each
with three and four broken links.

**Still open.** If no member without a chunk reaches k holders, the stripe stays degraded until a link works. Clients still read it.
Relaying the chunks was not tried: relays carry no payloads, and would need a memory budget for them.

**Cost.** The chunks are copied to their positions later.

**Tests.** `BrokenLinkTest.OtherMembersDecodeForAReplacementThatReachesTooFewHolders`. `BrokenLinkKnownIssueTest` is expected to fail.
