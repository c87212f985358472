# Keeping repair out of the get tail

## Problem

In the `scaled` profile, pauses did not show in the get p99, but a kill doubled it for about 10 s. The
dead node's 44,000 chunks need 375,000 reads. Each was a message of its own, and 82 replacement nodes
sent 1,000 per second each, against 49,000 messages per second of foreground traffic. On one machine a
message costs over 100 us, mostly for waking a process whose caches are cold.

## Steps

200 nodes, 47 GB, 2,500 gets/s, 1% paused and one kill. Single runs on a machine with other jobs, so
differences under about 15% mean nothing.

| step | p99 with faults, ms | p99 without, ms |
| --- | --- | --- |
| before | 4.44 | 2.37 |
| 16 small tasks start together, so requests and replies share messages; no Cancel for small payloads | 2.78 | 1.83 to 2.17 |
| the same with 300 reads per second instead of 1,000 | 2.48 | 1.83 |
| 500 reads per second; no survey while the assigned tasks run; a smaller scrub step | 2.26 | 1.92 |
| the same with **1,000 reads per second**, two runs | 2.06 and 2.80 | 1.82 and 2.77 |

The first guess was the byte limit, whose floor of 64 MB/s does not shrink with the object sizes. It
never applied, because the limit on reads came first. In the end neither limit had to fall, so repair
is about as fast as before.

A log of all callbacks over 0.4 ms found the rest:

- **Surveys.** Each takes 0.5 ms on all 16 members at once. A group with work was surveyed every 2 s,
  and one chunk on a spare counted as work. During a drain, a group was surveyed to assign 24 copies.
  The next round now comes when the tasks should be done. A `ProbeReply` field for the queue length was
  not needed: the coordinator knows the rate limits and sees the progress.
- **Scrubbing** 4 MB of small chunks in one step. It now scales with the node's memory.
- **Cancel frames.** A get left 1.4 late chunks unread, and cancelled each after it had been sent.
- **Compaction** after growth. Each node that gave up a slot scanned its whole index in 0.7 ms steps
  every 0.5 ms, and p99 reached 6 ms. It now pauses between steps unless memory is short.

Copies are limited to 250 chunks per second, so a `scaled` node moves in about the time that a 96 GB
node does under its byte limit.

## Draining 20 nodes

A drain first changed every affected group at once, and later released them at once: p99 was 2.4 times
the steady one, and 12 to 30 ms in those seconds. With a quota for each draining node it was 1.9 times.
Inventories were then the largest remaining callbacks, 16 CPU-seconds in 20 s, because each read about
750 scattered rows. With the chunk ids of each group in a B-tree, the median of three rounds
was 1.6 times, but they ranged from 0.9 to 4.7, so that step's gain is unconfirmed.

The B-tree was removed again. Its 12 bytes for each chunk were expected to cost 0.2% of memory. After churn
on 24 nodes and deleting half, the overhead was 11.4% with it, 10.7% with its nodes in a pool of their own,
and 9.3% without it. Only the last keeps promise P5. Heap fragmentation is the likely cause.
