# The default group count

## Problem

The count is fixed when a cluster forms. With 1,024 groups, each of 1,000 nodes has 16 or 17 slots: the fullest starts at 1.038 times the mean, and only 16 nodes
rebuild a dead one. A user had to foresee that and pass `--groups 4096`.

## What more groups gain

`GrowthTest` plans the growth from 16 to 200 to 1,000 nodes, and places the 3.8 million objects of 60 TB.

| groups | fullest node over the mean | nodes that rebuild a dead one |
| --- | --- | --- |
| 1,024 | 1.058 | 16 |
| 2,048 | 1.038 | 33 |
| 4,096 | 1.028 | 66 |

**Wrong guess:** that the 1.106 of a real run with 120,000 objects came from the group count. A node then has 1,560 chunks, whose number varies by 2.5%, and the highest of
1,000 such counts is 8% above the mean with any number of groups. A planner that follows the groups' sizes could remove half of that, but would move slots whenever the contents turn over.

## What they cost

16 nodes are the worst case, because each is a member of every group. `benchmarks/growth.py idle`, single runs on a loaded machine:

| each node | 1,024 groups | 4,096 groups |
| --- | --- | --- |
| idle, % of a core | 2.12 | 7.28 |
| the same with batched rounds | 0.58 | 1.48 |
| packets per second, of all nodes; with batched rounds | 6,159; 1,393 | 20,063; 1,398 |
| anonymous memory, with 20,000 records | 7.0 MB | 17.3 MB |
| CPU time to start | 0.08 to 0.15 s | 0.26 to 0.38 s |

The idle cost was the wake-up for each probe. Rounds that found nothing changed now start at 16 instants of each interval, so they share their system calls. A longer interval
would save as much, but would delay the takeover from a dead coordinator, and nodes of release 0.3.1 would take over from a live one.

| option | verdict |
| --- | --- |
| 4,096 for every cluster | 10 MB is a sixth of a 64 MB node, and every test cluster would start three times more slowly. |
| The same, with compact configurations | Not built. A slot has 56 bytes, in a type that every role uses, and the store's own state for each group is most of the rest. |
| Split groups | Not built. Each split is a new kind of reconfiguration, in which a key changes its quorum. |
| **One group for each MB of the smallest node, as a power of two from 1,024 to 4,096** | Chosen. Groups take at most 0.35% of the memory of a node that has more than 1,024. |

So nodes under 2 GB keep 1,024 groups. They also repair a slot in seconds, because the repair rate has a floor of 64 MB/s.

More groups are more distinct sets of members. If 30 random nodes of 200 die at once, some group loses ten members in about 2.4% of the events instead of 0.6%, and it has a quarter of the objects.

## The planner

The controller answers nothing while it plans. CPU time for one plan with 4,096 groups, on a loaded machine:

| plan | moves | each compares 128 slots | 16, after the plan's first 500,000 |
| --- | --- | --- | --- |
| 16 to 200 nodes | 60,288 | 409 ms | 122 ms |
| 200 to 1,000 nodes | 52,336 | 340 ms | 107 ms |
| 100 of 1,000 nodes fail | 6,500 | 74 ms | 77 ms |

The longest sequence of changes in one group rose from 13 to 14. Every tick in which a node had joined also made a new plan, so the controller did little else while 800 nodes started. Joins now
wait 50 us for each move of the previous plan. A failure is still planned at once. A thread for the planner would remove the remaining 0.1 s, but the simulator would have to model plans that are outdated on arrival.
