# Absent nodes

After 46 s of silence, or 2 s of connection errors, the controller removed a node from every list of chunk
sources. Repair then saw that all holders had answered and wrote `lost` tombstones, and the node dropped
its groups when it returned. Two of eight racks cut off for 75 s lost 35% of the objects, and a 70 s pause
of 4 of 16 nodes about 40%, although no process had ended.

| option | result |
| --- | --- |
| a longer timeout | Moves the loss to a longer outage. Not built. |
| remove the source, keep the record, and let a returning node offer an inventory | Needs a new exchange, a rule for how long an unlisted node keeps chunks, and a second list of who may still have them. Reads could not use the chunks until they were copied. Not built. |
| count ECONNREFUSED as proof once peers confirm it | A firewall's REJECT rule looks the same to everybody. Not built. |
| keep the node in `chunk_sources` until it is released or proven dead | Chosen. |

The chosen option needs no new message, so released clients and nodes follow it. The list is replicated
with the configuration and survives the loss of the controller's store. The source's ordinary answer to a
survey is its offer, and a get hits as soon as the link heals.

## What had assumed that sources are brief

- Drains and rebalancing waited for a group's sources. They now wait only for reachable ones.
- A coordinator surveyed every 2 s while a source remained. A needed, silent source now causes no survey.
- Repair did nothing for a stripe with fewer than k chunks, so a node with such a chunk could never
  have been drained. Those chunks are now copied.
- Decoding waited 3 s for a silent source. A killed node is now a source too, so the wait applies only
  after a probe's timeout, and only if the map has the node as reachable.
- `status` would never have been healthy again after the death of m+1 holders. Such objects now have
  their own count, `lost_object_count`.

The costs: each group of a killed node has one more epoch, for the release. The remaining chunks of lost
objects stay until eviction or a proof. While a group has a lost object, each further member that ends
without a proof stays listed, because a survey cannot know what it held.

## Results

One run each on real processes, with 2,000 objects of 32 KiB and k = 10.

| fault | hits after the heal |
| --- | --- |
| 4 of 20 nodes cut off for 70 s | 2,000 |
| 4 of 16 nodes paused for 70 s | 2,000 |
| no route from the controller to 8 of 20 nodes for 25 s | 2,000 |

`OutageTest` simulates outages beyond every timeout, with overwrites, deletes and drains meanwhile.
