# All failures at once, on separate machines

## The questions

On one machine, 200 nodes and their clients share 32 cores, and all failures at once raised the get p99 from 3.9 to 168 ms. That run cannot tell
a protocol's wait from a queue for the cores. Does the tail hold when each node has a core? Does it hold on 1,000 nodes, and does a growth to 1,000 nodes finish?
The smallest cluster that answers this has one core for each of 220 nodes, and eight client hosts.

With 1,000 nodes on those 220 cores, the machines saturated. Is that the product's limit, or that of a fifth of a core for each node? That takes 220 machines with five nodes each.

## Method

The virtual machines have four cores, and those of [the earlier runs](where-the-time-goes.md#method) had the same tunnels and stolen time. Each ran 4, 5 or 20 nodes of one of ten racks, with TLS, 4,096 groups and a repair rate of 1/256 of the memory.
The faults are those of [`bench --profile combined-faults`](../docs/bench.md#combined-faults), sent as signals on a common clock. They last 90 s, with two reloads a second. The lost rack is stopped, so its kernels still acknowledge.

Each client host runs three `bench --address ... --skip-preload --sample-file` commands with its own keys: gets of the objects in use with one set for 100, new objects, and the backfill, which is not read here. Every byte is checked, and the host cache is on.
Each column is **one run**. The first ran on other machines than the next three, and the last on others again.

## Results

| | before | after | 1 to 64 MiB | 1,000 nodes, short of cores | 1,000 nodes |
| --- | --- | --- | --- | --- | --- |
| commit | `2680b97e` | `2ac72349` with a draft of `fcbacc75` | `dc0e0414` | `dc0e0414` | `14be7398` |
| nodes; cores for each | 200 of 128 MB; 1 | the same | 200 of 1.5 GB; 1 | 1,000 of 128 MB; 0.2 | the same; 0.8 |
| cache | full | full | full | full | **72 to 86% full**: the preload timed out |
| hosts counted; gets/s of all hosts | 7 of 8; 2,500 | 12; 2,500 | 12; 120 | 12; 3,600 | 24; 7,200 |
| gets without and with faults | 65,715; 196,818 | 99,584; 224,808 | 11,066; 10,664 | 138,761; 323,127 | 160,692; 648,503 |
| wrong answers | 0 | 0 | 0 | 0 | 0 |
| misses | 18; 15 | 2; 1 | 0 | 5; 40 | 0 |
| gets that failed, or did not start within 10 s | 0 | 0 | 0 | 21; 46,943 | 0 |
| sets that failed, or did not start | 0; 401 of 47,554 | 0 of 44,549 | 0 of 2,376 | 2; 115,090 of 216,488 | 0; 1,026 of 210,274 |
| p50, ms | 5.3; 13.1 | 5.3; 7.9 | 13.3; 19.8 | 7.7; 4,170 | 5.4; 8.7 |
| **p99, ms** | **73; 1,579** | **75; 221** | **374; 527** | **171; infinite** | **84; 593** |
| p99 of the median host, ms | 30; 336 | 19; 183 | 287; 426 | | 56; 204 |
| p99 of the worst second, ms | 258; 2,242 | 235; 804 | 1,147; 1,275 | 631; infinite | 520; 1,422 |
| p99.9, ms | 227; 2,087 | 182; 545 | 653; 1,120 | 453; infinite | 433; 1,338 |
| cores of the nodes' machines with faults: busy, stolen, % | 32, 18 | 27, 15 | 23, 15 | 64, 14 | 25, 15 |

The first run did not read its objects twice beforehand, so they were not in use. In the second, six objects were evicted before their second read, and only their two hosts had misses later.
In the fourth, 15 were evicted that way, and the other misses were not classified.

## What the runs showed

**The guess that only shared cores cause the tail was wrong.** Before the changes, hosts without stolen time had a p99 of 9 to 20 ms without faults, with reloads alone and with pauses alone. With all faults it was about 300 ms,
on machines that were a third busy, and the slowest gets spent 400 to 480 ms in `reply`: one whole pause. That led to the [changes of the client](combined-faults.md) and [of repair](membership-change-cost.md). After them, such hosts had 102 to 124 ms.

**The limit.** With ten racks, 39% of the stripes of 13 chunks lose two with a rack. If 3 of the other 180 nodes are paused or reloading, 0.4% of the gets have fewer than k holders and wait for a pause, and 7% have exactly k and wait for the slowest (calculated).
On even machines the p99 thus need not contain a pause. Here a seventh of the machines lose 40 to 60% of their time, which acts like further pauses, so it does. Only a fourth parity chunk, which costs 8% more memory, or more racks would change that before the repair.
Neither was measured.

**With values of the real size the same waits matter less,** because the transfer takes longer than most of them: 1.41 times the p99 without faults, and 1.11 in the worst second.

**Nodes that are short of CPU time make their own load worse.** With 20 nodes on four cores, the median machine was 63% idle before the faults and about 10% idle within 20 s of them. The controller marked live nodes unreachable 184 times and quarantined 89,
which added moves and repair, and gets queued for over 10 s until the run ended. With five nodes on a machine, one live node was marked and 20 were quarantined, and no get failed. That run had no evictions, so the two differ in more than cores.
Slowing the controller's reactions while many nodes are late is the next thing to try.

## Growth from 200 to 1,000 nodes

Both runs had 20 nodes on each machine, a fifth of 200 nodes' memory in use, and 1,200 gets/s. No get missed or failed.

| | `2680b97e` | `dc0e0414` |
| --- | --- | --- |
| gets | 335,820 | 191,925 |
| the 800 nodes have registered after | 49 s | 2 s |
| new nodes that are `up` | 541 after 300 s | 796 after 161 s |
| warnings that a node answers only through others | 540 | 0 |
| p99 of the host with the least stolen time, before and during | 12; 37 ms | 8; 46 ms |

The faster growth costs more while it lasts.

Half of the `status` commands of the first run reported all nodes and the controller as unreachable. The command's own 1,000 TLS handshakes advance together, so no reply arrived within its 0.7 s. Its timeout now restarts while its thread computes, and no command of the second run did so.
