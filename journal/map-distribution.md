# Map distribution

Any node must serve the whole map to a new client while the controller is down, so 1,000 nodes each
keep all 1,024 groups current. Pauses change some node's state every second.

## Encoding

| encoding of a new cluster's map | 200 nodes | 1,000 nodes |
| --- | --- | --- |
| each slot with its member and join epoch | 804 KB | 850 KB |
| tables of members and epochs, and variable-length indexes | 66 KB | 142 KB |

Encoding and decoding each take 0.4 to 0.8 ms of CPU. For 3,000 clients that start at once, encoding
would occupy a seed node's event loop for 1.5 s, so servers cache the bytes until the next change.
Those clients receive 0.4 GB instead of 2.6 GB.

## Distribution

| option | calculated cost at 1,000 nodes |
| --- | --- |
| the whole map in a heartbeat reply after any change | 142 MB/s, and 0.4 cores of decoding |
| push each change to every node | 1,000 messages for each epoch of each group |
| gossip | connections between nodes that share no group, and no bound on the delay |
| push to the group's members, and send changed entries in heartbeat replies | 17 messages for each step |

The last was built. Only members need an epoch promptly, and the others are at most a second behind.
Revisions are valid within a term, so a new term sends each node the whole map once. That is the
controller's peak: 0.39 cores over 5 s.

## Growth from 200 to 1,000 nodes

Release 0.3.1 sent 3.95 GB for 12,984 moves, and 5.5 GB in another run. **Wrong guess:** that these were whole maps. Nodes already got only the changed groups, but each move changes its group three times,
every change goes to 1,000 nodes, and each update repeats a table of up to 1,000 members. Each move also sent about 70 whole configurations to the members.

| option | the controller sends, with 1,024 groups |
| --- | --- |
| Encode each change as a delta with a checksum, for every node | 0.7 GB for the groups alone (calculated). Any encoding has the factor of nodes times changes. |
| The same, and collect the changes of other nodes' groups for 10 s | 0.6 GB in all (calculated). A node would need two versions, and would serve old maps. |
| Nodes fetch the changes from a peer's table | Not built. A table has configurations that are not yet published, and that no later term may find. |
| **One node of 64 forwards the controller's updates unchanged** | 140 MB in heartbeat replies, most of it the first maps of the 800 new nodes. A forwarded update equals a delayed reply, so it needs no new argument for safety. |
| **Members get deltas from the epoch that they have reported** | 83 MB, instead of about 650 (calculated). An epoch identifies its configuration, so no checksum is needed. |

Both make 224 MB in the simulator, 18 times less than the lower of the two runs. On processes, growth from 70 to 140 nodes cost 6.6 kB for each move, against the simulator's 6.4 kB for the deltas alone.
With 4,096 groups it is 709 MB, which **misses** the tenth: 330 MB of deltas, over half of which is the headers of about 70 messages for each move, about 200 MB of first maps, and 180 MB of updates. The next step is to batch the
requests of one tick, and to let distributors serve first maps.
The forwarded bytes have not gone: the 16 distributors send 2.4 GB, which is 1.7 MB/s each. Nodes learn of large changes up to a second later, so updates of at most four entries, such as a node's new state, still come directly.

A client's refresh named no version, so 32,000 clients that met the same failure fetched 4.5 GB, and each repeated that every 20 ms during an outage. Now a refresh after one death has 7 kB, and a repetition about 100 bytes.
Nodes serve these too, from the revision at which they received each entry. Fingerprints of the epochs would also work across terms, but need 8 kB in each request.

## The controller's idle cost

It used 0.14 cores at 1,000 nodes. A profile at 300 nodes put a quarter of its time in the tick's search
for members that need a message. Skipping groups whose members have all reported gave 0.12 cores at
1,000 nodes, on a loaded machine where that difference is close to the noise. Planning is minor: 2 ms
after a kill, and 0.2 s to form 1,000 nodes.

Each node keeps the map decoded, which is about 1 MB. Keeping other nodes' groups encoded would save
most of that, or 0.3% of a 375 MB node, but a stale request to a former member would then cost a decode.
It was left decoded.
