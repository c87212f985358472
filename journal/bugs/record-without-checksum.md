# No checksum covered a record

**Found by** a developer (a model), as the remainder of [a tester's find](corrupt-record-copy.md), and shown on real processes by an
independent tester (a model), reads. It takes a bit error in a node's memory, or in a packet whose TCP checksum misses it.

**Symptom.** One node of 16 received commits with a wrong bit in `Stripe.size_bytes`. Those objects stayed degraded. After the other nodes had
restarted without their memory, 5 s apart, 41 and 55 of 400 gets missed, and one in each run returned a wrong value.

**Cause.** A member could not tell that a record, clock or floor was corrupt. Checkpoints and state transfers took one member's copy.

**Fix.** Each place that a record passes has a checksum.

- A message has a 64-bit checksum, and a mismatch closes the connection. It travels in a Cancel frame for an unknown call, which earlier releases ignore.
- A row has a 16-bit checksum in the unused bits of its pointer. A scan verifies each row. A lookup that finds nothing verifies both
  neighbors, because a corrupt key would otherwise turn a record into the floor. The clock, fence and floor are verified at each use, and
  everything before a reload or stop.
- A node aborts at a mismatch. Its restart is that after any crash with damaged records: it keeps its chunks, and copies the records from other members before it votes.

**Designs that were rejected**, without being built:

- A checksum by the writer in `RecordExtension` adds up to 20 bytes to each row, and covers no existing record, time to live, clock, floor or listing.
- A feature bit in the handshake leaves out the requests that a client without a token sends before Welcome. They include the repetition of a corrupt request.
- Replacing one record in a running node needs the corrupt row's sizes and extents, to update the totals and to free its chunk.

**Cost.** 16 bytes for each message, and no memory. A node with a corrupt row is down until its supervisor restarts it. In three alternating runs on a
busy machine, a scan of a million rows took 52 to 72 ns for each instead of 35 to 43, and the check before a reload 42 to 50. Without a third prefetched cache
line the scan took 101 to 129 ns, and without prefetching the check took 336 to 384.

**Tests.** `ConnectionTest.RequestWithABitErrorIsNeverHandled`, `CorruptRowDeathTest` and `MemoryErrorDeathTest`, and the mutations `row-checksum-not-verified` and
`versions-checksum-not-verified`. The tester's script now has 400 hits.
[An error that precedes its checksum](record-corrupt-before-checksum.md) is open.
