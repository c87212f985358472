# The rack limit and capacity

The limit of m slots per rack rose only if the racks had too few nodes to fill a group. Five racks of 10
nodes and one rack of 1 can fill 16 slots under a limit of 3, but only with the single node in every group.
Eviction removes whole objects, so that node's memory bounded the cache: half of it was evicted, while
`status` said healthy.

| option | result |
| --- | --- |
| keep the limit and warn | A certain loss of half the cache, against a possible loss of a rack. |
| ignore racks below a node count | Misses racks of small machines, and one oversized rack. Not built. |
| raise the limit whenever it causes any imbalance | 20 equal nodes in 6 racks would lose the protection to gain 4% of capacity (calculated). |
| raise it when a node's load would exceed 1.125 times the load without racks | Chosen. |

The factor bounds the lost capacity at 11%. It is a judgment, not a measured optimum.

In one run with 60 nodes of 64 MB under load, one of six racks died and one of its nodes returned. It
received 80 slots, like every other node, and the logical bytes went from 1,872 to 1,925 MB.
