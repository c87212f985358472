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

## The memory limit

The limit was first 3% of `--memory`. In a cache that is a tenth full, that is 30% of the data, and a hot
key that is overwritten often can reach it. It is now 3% of the node's own chunk bytes. The cluster map
does not have that figure, so the replica reports its free bytes and its stripes with its send rates.
Otherwise holders would keep sending readers to nodes that refuse them, at a third round trip each.
The balance with 1 GB on 200 nodes is 1.23 before and after. The price is that a cache with little but
the hot objects has no replicas.

A limit of whatever P5 leaves after the process and the records was rejected without a run: at that
fill the process alone exceeds 10%, so there would be no replicas.

## The burst

During a 3x burst, p99 of other keys rose about 3 times on a busy machine. The suspects were the
members of the hot groups, which answer every read, the fills, and the CPU of the one machine. On an idle
32-core machine, with medians:

| load | p99 of other keys, ms | ratio | CPU per call, ms | busiest node / mean |
| --- | --- | --- | --- | --- |
| burst from 2,500 to 5,000 gets/s | 2.0 to 3.4 | 1.66 | 3.1 | 1.23 |
| the same without replicas | 1.9 to 2.0 | 1.04 | 2.4 | 10.1 |
| burst from 2,000 to 4,000 | 2.0 to 2.4 | 1.23 | 3.3 | 1.23 |
| burst from 1,250 to 2,500 | 1.8 to 1.9 | 1.11 | 3.3 | 1.24 |
| no hot object, 2,500 and 6,250 | 1.8 to 4.1 | 2.2 | 2.4 | 2.3 |

It is the machine. Without replicas the hot members do more work and p99 hardly moves, so they are not
the cause. The rise lasts for the whole burst, so fills are not either. p99 climbs whenever the load needs more
than about 14 of the 32 virtual cores, with or without hot objects. Loopback has no link to saturate,
so this test shows what replicas cost and not what they gain.

Not built: a replica that serves several chunks of one get, which would save up to 9 of its 21 calls.
It multiplies the memory of replicas by as much, and gains only at `scaled` sizes. At full size a call
costs little beside its 6.7 MB chunk.

## Range reads

A range read names its bytes only in its second round trip, so the holder did not count it, and one node sent
every byte of a popular column.

| option | result |
| --- | --- |
| Put the ranges into the first request | Not built: the stored ranges of a compressed value depend on its record, and 0.2.0 clients would not spread |
| Redirect the second request | Not built: a third round trip |
| Count every read, and take its mean size from the reads that the holder serves | Chosen: no message or client changes |

With 40 nodes on loopback and four readers of one 512 KiB range, the busiest node sends 25% of the bytes. That is
the limit for a chunk that gets a tenth of the 24 nodes outside its group.
