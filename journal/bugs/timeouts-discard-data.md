# Timeouts discard data (open)

**Found by** a comparison of the documents with the promise that no timeout discards data, directly or by eviction.

**Symptom.** A full cache evicts for first spares after 21 minutes of silence or 2 minutes after crashes, and for all of a node's chunks after
`--dead-timeout`, even if the nodes return later. After `--crash-retention`, a stopped node's memory is freed.

**Why no fix is possible.** Take two runs of a full cache in which m nodes fall silent. In one they return at time T, and in the other
never. Until T, no process can tell the runs apart. In the second, the cache must restore redundancy without an operator, or else the
next failure destroys objects, and with m nodes less memory it can do so only by evicting. It does that at some time, so for any later T
it has evicted in the first run too. Likewise, a keeper cannot tell a late restart from none, and unclaimed memory must return to the host.
The timeouts only choose which of the promises breaks, and when. A shorter one evicts for more faults that heal, and a longer one leaves a
full cache without redundancy for longer.

**Tests.** `TimeoutEvictionKnownIssueTest` and `test_crash_retention.py` are expected to fail.
