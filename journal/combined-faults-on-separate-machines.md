# All failures at once, on separate machines

## The question

On one machine, 200 nodes and their clients share 32 cores, and all failures at once raise the get p99 from 3.9 to 168 ms. That run cannot tell
a protocol's wait from a queue for the cores. Does the tail hold when each node has a core? Does it hold on 1,000 nodes, and does a growth to 1,000 nodes finish?
The smallest cluster that answers this has one core for each of 220 nodes, and eight client hosts.

With 1,000 nodes on those 220 cores, the machines saturated. Is that the product's limit, or that of a fifth of a core for each node? That takes 220 machines with five nodes each.
