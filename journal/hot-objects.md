# Spreading hot objects

**Problem.** Three largest-size objects take half of the reads on 200 nodes. The estimate was that
their holders would send 4 times the mean. It is 11 times, because in most placements some node holds
chunks of two of them. The target is 1.5.

## Comparison

`build/bin/hot_objects_experiment` (experiments/hot_objects) is a byte-counting model of `scaled` with
the production heat tracker and share function: 200 nodes, 770,000 keys with Zipf 0.9, 3,000 clients,
2,500 gets/s of k chunks for 15 s after a 2 s warm-up. Each cell is the median (worst) of 21 placements.

| remedy | busiest node / mean | busiest node, MB/s | copies, MB |
| --- | --- | --- | --- |
| none | 11.00 (11.21) | 22.3 (22.8) | 0 |
| read any k of k+m | 8.54 (8.67) | 17.4 (17.6) | 0 |
| validated client cache, unbounded | 8.22 (8.45) | 7.3 (7.7) | 3,442 |
| replicas, hashed independently for each chunk | 2.47 (3.04) | 5.0 (6.2) | 14 |
| replicas, strided so that the chunks of an object do not collide | 1.26 (1.61) | 2.6 (3.4) | 14 |
| **strided, and weighted by each replica's own load** | 1.10 (1.13) | 2.2 (2.3) | 14 |

- **Parity** gains at most 13/10, and makes almost every hot read decode.
- **A client cache** is the only remedy that removes bytes. Once every client has the objects, it
  would beat replicas. But each of the 3,000 clients must first fetch each version from the same
  holders, which is the burst that needs help, and the copies take 240 times the memory. It does
  nothing for a job that reads an object once. It would suit a few long-lived clients.
- **Independent hashing** is the obvious choice and misses the target: some nodes receive many chunks
  and others none.
- **Striding** alone measured 1.64 and 1.76 on real clusters with 4 GB and 1 GB of objects. The busiest
  nodes also held the most popular ordinary key. Treating that key as hot would give other keys a
  second round trip. Holders instead ask replicas for their own load and send them fewer readers.
  The weights use the load without replica traffic, so they cannot oscillate.

## The threshold

Without hot objects, the model's busiest node already sends 2.02 (3.63) times the mean, because the top
Zipf key has 3.4% of the reads. Redirecting that key alone would put a second round trip into p99. Its
chunks reach at most about 3.4 times a node's other reads, and those of the three hot objects about 29
times, so the threshold is 8. The model then redirects no get of ordinary traffic.

The threshold is relative, so a loop over one key on an idle cluster is redirected although no node is
overloaded. A purely absolute threshold would avoid that, but would depend on the link speed, and would
leave the imbalance in place at lower loads.
