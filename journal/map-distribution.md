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

## The controller's idle cost

It used 0.14 cores at 1,000 nodes. A profile at 300 nodes put a quarter of its time in the tick's search
for members that need a message. Skipping groups whose members have all reported gave 0.12 cores at
1,000 nodes, on a loaded machine where that difference is close to the noise. Planning is minor: 2 ms
after a kill, and 0.2 s to form 1,000 nodes.

Each node keeps the map decoded, which is about 1 MB. Keeping other nodes' groups encoded would save
most of that, or 0.3% of a 375 MB node, but a stale request to a former member would then cost a decode.
It was left decoded.
