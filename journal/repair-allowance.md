# Repair in a full cache

## Problem

[Repair never evicted for a node that may return](repair-memory.md). A cache in use is always full, so it did not repair. On release 0.3.1,
full redundancy after one silent node took 31 minutes, against 8 s with free memory. A rack, three nodes and a second rack over five
minutes made 29% of the objects in use miss. Meanwhile, writes evicted a rack's worth of cold objects every 4 minutes.

## How much repair may evict

Only the last option was built. A mutation in `check_mutations.py` turns it into most of the others, which gave the numbers: 24 simulated
nodes, of which 2 are paused, in `RepairAllowanceTest`.

| option | verdict |
| --- | --- |
| Evict for every missing chunk. | It cost 7% of the objects for an outage of 75 s without any write. |
| Keep a rack's worth of memory free. | Not built. It costs 10% of the cache all the time, and covers one rack. |
| Repair gets one byte for each that is written. | Not built. At full scale, the default repair rate happens to equal the write rate, but a faster repair or slower writes would wait. |
| 10 minutes of the recent write rate. | A cache that was just filled, and is then only read, evicts. So does one whose writes ended a second before the fault. |
| The same, and wait for a gap longer than the usual one to call the writes stopped. | Not built. It would cover faults between bursts, but "no write, no eviction" would hold only after an unknown delay. |
| Only the rate since the fault began. | It needs no history, so a restarted node repairs at once. But a burst of 2% of the memory in an idle cache let repair evict 5.2%. |
| Count the bytes of sets instead of the growth. | Overwrites allowed evictions, and values with a short time to live 4.2% of the memory, although those writes evict nothing. |
| Do not subtract what repair has decoded. | At a tenth of the usual write rate, repair took 4.9% where the writes take 2.5%. |
| **The lower of the growth rates since the fault and in the last 10 minutes, less what was decoded.** | Chosen. Each case above stays within its bound. |

The cost is that a fault between two bursts waits for the next burst.

One standard deviation is subtracted from the growth, because a single set in the first 5 s would otherwise allow 120 times its size on each
of 16 members. Two would delay the repair of small nodes, which see 1.6 commits per second, by about 3 s (calculated).

Decoding into free memory counts against the allowance too. One node's eviction frees memory on 12 others, so charging only the evictor
would let the cluster take up to 13 allowances.

## Substitutes and writes

A node freed substitutes before it evicted any object. With the allowance, each write would free a chunk that repair then decodes again, for
10 times its size in reads. Substitutes of absent nodes now outrank objects while the cache grows. In 12 further minutes of writes, no chunk
is decoded again. A cache that has never evicted still frees them first, because its contents may fit after the heal.

## Objects in use

The first version restored full redundancy after each of the five failures, and lost nothing. But it evicted 73 and, in a second run, 51 of
the 5,367 objects in use, where 1% is acceptable.

**Wrong guess:** that the replacements lacked access histories. A log showed 4 such victims among 250 before any fault. The policy had seen
no hit on an object with three reads, and ranked some of those below unread ones. Repair then evicted 2,300 objects in 12 s.

| option | verdict |
| --- | --- |
| Change the policy. | Not built. It would change the miss ratio of every trace. |
| **Rank objects in use 1,000 times higher for 10 minutes after a repair.** | 12 of 5,371 were evicted. Without a fault, nothing changes. |

With 80% of the objects in use and a sixth of the nodes paused, repair still evicted 31 of about 720. It now stops when under 1/16 of the
objects are cold, which keeps that at 14 or fewer. It continues if writes evict objects in use too, since it would otherwise never run in a cache that is read evenly.

## Order and reads

| change | gain by itself |
| --- | --- |
| Objects in use first | After two thirds of a node's repair, at most 5 objects in use were degraded, against 16 in the order of arrival. |
| Evict a next victim instead of decoding it | Small: it happened 22 times in 4,000 random simulations. Cold objects come last, so most are gone before their turn. |
| One read for all missing chunks | With 3 of 24 nodes paused, repair reads under 1.3 times k chunks for each degraded stripe, which lacks about 1.9 chunks (calculated). |

| way to share the read | verdict |
| --- | --- |
| The coordinator names one decoder. | Not built. If that member has no memory, the others need a fallback, and older nodes a feature level. |
| The others copy from the decoder. | Not built. It needs a table of chunks that no record names, with timeouts. |
| **Each member keeps its task, and the first to start forwards.** | Chosen. A rejected or lost chunk costs only the gain. In the random simulations, whose queues have few tasks, 14,345 chunks were delivered and 22,648 were not. |

## Results

[docs/internals/repair.md](../docs/repair.md#measurements) has the method. The timed runs alternated with release 0.3.1 on 32 cores.

| measure | runs | target |
| --- | --- | --- |
| seconds to full redundancy after the kill of an 8 GB node: full; free | 24.2, 25.2, 24.2; 27.5, 25.1, 25.2 | 1.25x, met |
| evictions in 25 minutes with a rack away for 5; without the fault; without writes | 8,020; 7,632; 0 (one run) | 1.05x, missed by 0.001 |
| get p99 in ms, without a fault and while a rack of 10 is paused | 2.10 and 7.98; 1.83 and 250 | 1.15x, missed |
| its worst second | 2.90 and 19.5; 3.57 and 309 | 1.3x, missed |
| the same p99 on release 0.3.1, which hardly repairs | 1.64 and 6.22; 1.45 and 5.47 | |
| its worst second | 2.18 and 18.4; 1.65 and 11.5 | |

The first latency run of each release timed out, while the hypervisor withheld over 2,400 CPU-seconds. It withheld 313 in the run with 250 ms, and 45 in the other.

The latency ratio is 3.8 with and without this repair, and the worst second is always about 10 s after the pause, when the controller replaces
the rack in every group. So the next step is probably to pace those state transfers, not the repair. That is untested, and 100 nodes on 32 cores exaggerate both.

Two simulator tests bounded the evictions at the end of a 10-minute outage with writes by 1.3 times, and 3 minutes later by 1.25. Full redundancy
makes those 1.75 and 1.36. They now allow the rack's size during the outage, and require 1.05 after 10 more minutes.
