# Measurements of release 0.1.0

These runs date from commit `f0a8c11` or earlier. The client's read and write paths, the node's store and
eviction, surveys and failure handling have changed since, so the figures do not describe the current code.

## Memory

These use the [method of `benchmarks/memory.py`](../docs/memory.md#measurements), on the same machine.

### A full cache

`churn` writes five times the capacity with a shifting size mix, and then deletes every second object.

| | `--nodes 32 --memory 2GB`, three seeds | `--nodes 64 --memory 375MB --scale-divisor 256` |
| --- | --- | --- |
| object sizes | 1 to 64 MiB | 4 to 256 KiB |
| sets saved | all 65,436 | all 2,087,689 |
| overhead at the last write | 2.7% to 3.9% | 5.2% |
| overhead once settled, within 25 s | 0.7% | 5.2% |
| overhead after deleting half | 0.9% to 1.0% | 7.9% |
| limit in use at the last write | 97.2% to 97.8% | 97.0% |
| limit in use once settled | 94.6% to 95.3% | 97.0% |
| highest peak resident size of any node | 99.5% of the limit | 99.4% |
| bytes in partial stripes or leftover chunks, settled | 0 | 0 |

Nodes that hold few chunks fill less evenly: 32 nodes of 1 GB with only 64 MiB objects use 90%.

### Capacity

`fill` stores 47 logical bytes for every 75 bytes of memory, as in 12 TB on 200 nodes of 96 GB.

| nodes | object sizes | overhead | objects evicted |
| --- | --- | --- | --- |
| 24 of 375 MB, each loaded as in the `scaled` profile | 4 to 256 KiB | 3.4% | 0 of 90,599 |
| 16 of 96 MB (1/1,000 scale) | 1 to 66 KiB | 14.8% | 1,463 of 60,192 |
| 64 of 96 MB (1/1,000 scale) | 1 to 64 MiB | 7.7% | 37 of 245 |

A cluster at 1/1,000 scale thus exceeds the bounds of 10% and 3% by about 5 points, and does not hold its
data. Records and the process do not shrink with the objects. With full-size objects, a node has room
for only 13 of the largest chunks, so some nodes are full when the mean is at two thirds.

### Small values

`small-values --nodes 16 --memory 1GB`.

| value size | 1 MB | 100 kB | 10 kB | 1 kB | 100 B |
| --- | --- | --- | --- | --- | --- |
| Pss per logical byte | 1.80 | 1.77 | 1.96 | 3.4 | 20 |

### Uploads and stalled readers

`pressure --nodes 32 --memory 1GB` fills the cache, stops 1,000 readers of 64 MiB objects in
mid-request, starts 200 sets of 64 MiB at once with a timeout of 60 s, and kills 40 of the writers.

| highest peak resident size | other sets saved | objects before and after | leftover chunk bytes |
| --- | --- | --- | --- |
| 99.2% of the limit | 160 of 160, within 12 s | 324, 325 | 0 |

### Misses

`read-after-write --nodes 16 --memory 192MB --scale-divisor 4` had no miss in 22,191 gets over three seeds, and
neither had a simulated LRU.

## Repair

`benchmarks/recovery.py SCENARIO...` starts the `scaled` cluster (200 nodes in 10 racks) with 1 GB of
objects, and kills nodes under 2,500 checked gets per second. These runs shared a 32-core AMD EPYC
virtual machine with other jobs. No get missed, failed or was wrong, and no object was lost.

| scenario | setup | time to full redundancy |
| --- | --- | --- |
| `kill` | the victim's groups are first filled as with 47 GB | 10.1 to 14.4 s |
| `kill_three` | `--logical-bytes 40GB` | 13.0 s |
| `kill_rack` | after that, 20 nodes at once | 43.3 s |
| `kill_twenty_in_turn` | `--logical-bytes 20GB --rate 500`, on 8 cores | 6.6 to 8.7 s each |

With all 200 nodes on 8 cores, a rack's repair saturated the machine, and 349 of 29,608 gets failed at
500 gets per second. [Growth](#growth) covers adding and draining nodes.

`benchmarks/rebuild_rate.py 375MB 100GB` has one node decode full-size chunks. On a busy machine, in
two runs, repair started 3 s after the kill. The node read 0.33 GB/s at the 375 MB/s limit, using a
quarter of a core, and 0.55 and 0.76 GB/s without a limit.

## Membership

Run `PYTHONPATH=build/python benchmarks/membership.py SCENARIO`. These figures are from node processes
on one 32-core machine, with 10 racks, a 0.5 ms round trip and objects of 4 to 256 KiB. Other jobs
kept its load average above 100, so the times are upper bounds. Each is one run unless stated.

| scenario and options | measure | result |
| --- | --- | --- |
| `growth --logical-bytes 7500MB`: add 20 nodes to 200, with no reads | moved bytes over the minimum; misses | 0.99; 0 |
| | max/mean of used memory; of resident memory | 1.046; 1.039 |
| then drain 20 | moved bytes over the minimum; misses | 1.00; 0 |
| | max/mean of used memory; of resident memory | 1.039; 1.040 |
| `controller --nodes 1000 --logical-bytes 10MB` | `cluster up` | 10 s |
| | controller cores when idle; in the 5 s after a kill; after its own restart | 0.12; 0.14; 0.39 |

The minimum is the mean share of the nodes that join or leave. The imbalance comes from object sizes,
and falls with more objects: used memory ends at 1.07 with `--logical-bytes 3GB`.

### Mass failure and controller outage

Run `PYTHONPATH=build/python benchmarks/failures.py SCENARIO`. These runs had 200 nodes on an 8-core AMD
EPYC virtual machine, and checked two keys of every group.

| scenario and options | measure | result |
| --- | --- | --- |
| `mass-failure --runs 5`: kill 30 nodes at once, with 1 GB of objects | misses with at most m dead holders | 0 |
| | objects with more than m dead holders | 7 to 8% |
| | time until every group has saved a set; until full redundancy | 2.0 to 2.6 s; 9.7 to 10.6 s |
| `mass-failure --logical-bytes 16GB` | the same misses and times | 0; 2.5 s; 29 s |
| `outage --logical-bytes 5GB`: kill three controllers and their etcd for 5 minutes | failed calls or misses, among 335,872 sets and gets with 82 new clients | 0 |
| then restart every process, which takes 4 s | time from the first start until every group has saved a set; until `status` is healthy | 12.0 s; 12.2 s |

## Hot objects

`benchmarks/recovery.py SCENARIO...` runs the `scaled` cluster (200 nodes) with 1 GB of objects. In `hot`,
three 256 KiB objects take half of 2,500 gets per second. `hot_burst` triples their rate halfway through
the run. All nodes and clients shared one otherwise idle 32-core AMD EPYC virtual machine. No get failed,
missed or was wrong.

| scenario | figure | runs | median | range |
| --- | --- | --- | --- | --- |
| `hot_burst` | bytes sent by the busiest node, over the mean | 9 | 1.23 | 1.22 to 1.26 |
| `hot_burst` | p99 of other keys during the burst, over before it | 9 | 1.66 | 1.60 to 2.61 |
| `hot_burst --rate 2000` | the same | 3 | 1.23 | 1.16 to 1.28 |
| `hot_burst --rate 1250` | the same | 3 | 1.11 | 1.07 to 1.12 |
| `zipf_doubled` | p99 at twice the rate with no hot object, over that of `zipf` | 3 | 1.23 | 1.10 to 1.94 |
| `zipf` | reads from replicas in 37,000 ordinary gets | 3 | 0 | 0 |

At the full rate, p99 of other keys rises from 2.0 to 3.4 ms, which misses the target of 1.5 times. The
limit is the CPU that all nodes share: a redirected get makes about 21 calls rather than 12. Ordinary
traffic that needs as much CPU, 6,250 gets per second, raises p99 2.2 times.

## Scale

All processes ran on one 32-core AMD EPYC virtual machine, with objects of 4 to 256 KiB and a 0.5 ms
round trip. Except under Growth, other jobs used half or more of its CPU, and each figure is from one run.

### Growth

`benchmarks/compare.py growth` adds 20 nodes to the `scaled` profile (47 GB, 2,500 gets/s), and then
drains them (commit `83b2565`). No call failed or missed in three rounds, and used memory ended at 1.02 times the mean.

| phase | duration | get p99 of each round, ms | over steady: median (worst) |
| --- | --- | --- | --- |
| steady | | 3.2, 3.0, 2.1 | |
| add 20 | 160 s | 2.3, 4.9, 1.9 | 0.88 (1.65) |
| drain 20 | at most 151 s | 5.1, 2.6, 9.9 | 1.6 (4.7) |

The drain misses the target of 1.25. Other tenants of the host took up to 11% of the CPU time, so the
rounds differ more than the phases. A drain adds about a fifth to the nodes' CPU time, for surveys, state
transfers and compaction, and here all nodes share their cores.

### 1,000 nodes

`benchmarks/compare.py large --rounds 1`, with 1% of the nodes paused and one killed:

| nodes | gets/s | CPU per call | controller cores | wrong answers | failed or missed gets |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 5,000 | 3.25 ms | 0.08 | 0 | 0 |
| 200 | 1,000 | 4.39 ms | 0.04 | 0 | 0 |
| 200 | 5,000 | 2.77 ms | under 0.06 | 0 | 12%, in a backlog of 10 s |

At equal load per node, a call on 1,000 nodes costs 0.74 times as much, because the maintenance of
the groups is a fixed cost. At equal total load it costs at most 1.17 times as much; the last run fell
behind its schedule, and its figure counts the calls that it skipped. The `large` profile's
12,500 gets/s would need about 45 cores, and has not been run.

`benchmarks/membership.py descriptor-limit --nodes 1000 --logical-bytes 10MB` runs one client with 16
threads and a limit of 1,024 descriptors. All 13,000 sets were saved and all 13,000 gets were right, in 35 s,
with 806 descriptors open at the end. Such a client reopens most of a call's connections, so raise the
limit where latency matters.

### 3,000 clients

`stripecache bench --clients 3000 --reconnect --logical-bytes 500MB --duration 15s --event-time 5s`
opens 600,000 connections from 42 processes to 200 nodes, and issues 2,500 gets/s.

| measure | result |
| --- | --- |
| Pss of all nodes | 1.49 GB, about 0.25 GB more than with few clients |
| Pss of one client | 3.6 MB |
| first get after all clients restart at once: median, maximum | 3.9 s, 4.9 s |
| time until p99 is below 30 ms again | 5 s |
| failed calls, misses, wrong answers | 0 |

With the profile's 47 GB (`benchmarks/compare.py clients --rounds 1`), the nodes used 64.4 GB, which is
1.37 times the logical bytes and 4% above the coded bytes. No call failed or missed, and the slowest
first get took 5.5 s. During the restart, one machine closes
all the connections and serves and parses 3,000 cluster maps, which separate machines would share.

## Leases

`benchmarks/stampede.py` lets 100 processes miss one key on a local 16-node cluster. The computation
takes 2.1 s. Median (worst) of 5 rounds on a busy 32-core AMD EPYC virtual machine:

| first computation | computations | time to takeover | last waiter returns after the result |
| --- | --- | --- | --- |
| succeeds | 1 | | 0.23 (0.24) s |
| raises | 2 | 0.015 (0.034) s | 0.43 (0.43) s |
| is killed just after a renewal | 2 | 9.9 (9.9) s | 0.51 (0.51) s |

## Interface speed

These use the [method of `benchmarks/compare_interfaces.py`](../docs/interface-speed.md).
The machine is an otherwise idle 32-core AMD EPYC virtual machine (family 25).

|ms: median (worst)|get 1 KiB|get 1 MiB|get 64 MiB|set 1 KiB|set 1 MiB|set 64 MiB|
|-|-|-|-|-|-|-|
|C++|0.268 (0.27)|0.521 (0.532)|5.23 (5.8)|1.21 (1.24)|2.13 (2.84)|12.1 (12.6)|
|Python, bytes|0.236 (0.341)|0.517 (0.615)|13 (18.9)|1.3 (1.41)|2.49 (2.76)|14 (17.1)|
|Python, get_into|0.305 (0.345)|0.481 (0.615)|8.25 (8.35)|1.3 (1.41)|2.49 (2.76)|14 (17.1)|
|Python, NumPy array|0.374 (0.389)|0.572 (0.592)|11.2 (17.8)|1.41 (1.65)|2.2 (2.5)|13.7 (14.6)|
|Python, Arrow table|0.352 (0.428)|0.528 (0.579)|11.7 (13)|1.24 (1.43)|2.31|14.5 (15)|
|Python, pandas frame|0.933 (0.962)|1.16 (1.5)|12.5 (12.7)|1.79 (1.91)|3.03 (3.4)|13.4 (13.6)|
|Command line, file|6.85 (8.22)|10 (10.2)|60.5 (62.3)|9.78 (10.2)|12.5 (13.1)|35.7 (36)|
|`cp` of that file|1.83 (1.93)|2.69 (2.81)|46.8|1.83 (1.93)|2.69 (2.81)|46.8|
|Command line, from `cat` or to `cmp`|10.1 (10.3)|11.2 (13.2)|88.6 (92.5)|10.7 (11.7)|14.8 (15.2)|73.2 (121)|
|redis-py, gateway|0.526 (0.539)|1.2 (1.3)|123 (124)|1.53 (1.65)|3.75 (5.93)|187 (189)|
|Raw socket, gateway|0.385 (0.414)|0.804 (0.836)|21.3 (23.5)|1.35 (1.37)|2.69 (3.24)|40.4 (50.9)|
|redis-py, Valkey|0.175 (0.187)|0.647 (0.718)|129 (155)|0.0861 (0.11)|0.981 (2.81)|195 (204)|
|Raw socket, Valkey|0.108 (0.112)|0.496 (0.57)|46 (48.6)|0.106 (0.108)|0.442 (0.484)|54.1 (71.8)|

For the ratios below, the two interfaces alternate call by call, so a change in load affects both.

|time of a 64 MiB get|ratio: median (worst)|target|
|-|-|-|
|Python, NumPy array / bytes|1.03 (1.04)|at most 1.2|
|Python, Arrow table / bytes|1.04 (1.07)|at most 1.2|
|redis-py, gateway / Valkey|0.957 (0.96)|at most 1.0|
|Raw socket, gateway / Valkey|0.417 (0.428)|at most 1.0|

The gateway fetches a whole value before it sends the first byte, and only idle cores make that
fetch parallel. With a raw socket it therefore beats Valkey only while cores are idle. Valkey's own
raw-socket get of 64 MiB also varies between runs: it took 36 ms in another, and 16 ms in a third.

## The deployment guide

The shell blocks of that release's [guide](../docs/deployment.md) were run unchanged with the installed package, in a minimal Debian 12 root with one network namespace for each machine. Scripts took the place of `ssh`, `editor` and `systemctl`. The nodes had 1 GB each and held 336 MB in total, on one 32-core machine with other load. Two clients made 8,977 verified gets and 1,149 sets during the first three steps, with no miss and no error.

| step | duration |
| --- | --- |
| Growth from 16 to 18 nodes | 27 s |
| Rolling restart of the controller and all 18 nodes | 543 s |
| Removal of 2 nodes | 8 s |
| From `declare-dead` of 11 of the 18 nodes until healthy | 13 s |

The section on replicated controllers was followed in the same way, for a new cluster and for a running one, each with 16 nodes. etcd had three members and required client certificates. Two clients made 12,811 verified gets and 1,808 sets, with no miss and no error, also during a pause of all etcd members for more than 30 s.

| step | duration |
| --- | --- |
| Rolling restart of the controller and all 16 nodes | 271 s |
| From the state file to etcd, until healthy | 7 s |
| Failover after `systemctl stop` | 1 to 3 s |
| Failover after SIGKILL, with one etcd member paused | 8 to 9 s |

The units were checked under systemd in one virtual machine: start, restart with a drain, restart after SIGKILL, and upgrade and removal of the package.

## Fuzzing

These runs of the [fuzzers](../docs/internals/testing.md#fuzzing) found nothing.

| target | CPU-minutes | inputs |
| --- | --- | --- |
| `connection_fuzzer` | 13 | 843,000 |
| `message_fuzzer` | 27 | 13,900 |
| `resp_fuzzer` | 13 | 841,000 |

## Separate machines

Each machine is a VM with 2 AMD EPYC cores and 8 GiB. It runs one node (`--memory 5GB`, 10 racks,
tokens on) and one client process. The controller has its own VM. Traffic passes through software
tunnels that use the same two cores, with an MTU of 60,000 and a round trip of about 3 ms. Processor
speeds differ by up to 2x between VMs. The figures therefore show scaling and correctness, and not what
a 25 Gbit/s link delivers.

```sh
# On each machine, with its own INDEX:
fault_check record --address SEEDS --token-file FILE --output INDEX.history --calls 0 \
    --first-key "$((INDEX * 100))" --keys 32 --min-size 1MiB --max-size 64MiB --threads 3 --duration 20s
# Then on one machine:
fault_check check *.history
```

Sizes are log-uniform, popularity is Zipf 0.9 within each machine's keys, and there are 8 gets for each
set. Every byte is checked, and every history below was linearizable.

### Throughput

One saturated run for each size, over the 10 to 16 s in which all clients were active. No call failed.

| nodes | gets, total | for each node | against 25 nodes |
| --- | --- | --- | --- |
| 25 | 2.8 GB/s | 113 MB/s | 100% |
| 50 | 5.7 GB/s | 113 MB/s | 100% |
| 100 | 11.4 GB/s | 114 MB/s | 101% |
| 200 | 21.9 GB/s | 110 MB/s | 97% |

### Tail latency at 200 nodes

These runs use an open loop (`--threads 8 --rate CALLS`) and measure from the scheduled start. Runs
without and with faults alternate. With faults, each node is paused for 0.5 s at random, 1% of the
time, and one node is killed. No call failed, and no fault caused a miss.

Each cell has the get latency in ms without faults, then with faults, then their ratio.

| load | p50 | p99 | p99.9 | worst one-second p99 |
| --- | --- | --- | --- | --- |
| half of saturation (`--rate 4`) | 155, 173: 1.12 | 1,592, 1,551: 0.97 | 3,217, 3,716: 1.16 | 3,245, 2,572: 0.79 |
| | 143, 169: 1.18 | 1,427, 1,677: 1.18 | 2,659, 3,263: 1.23 | 1,765, 2,607: 1.48 |
| | 133, 172: 1.29 | 1,341, 1,414: 1.05 | 2,428, 2,426: 1.00 | 1,904, 1,692: 0.89 |

On this network the p99 without faults is longer than a pause, so these ratios would miss a delay that
the [single-machine benchmark](../docs/benchmarks.md) detects.

### History under faults at 200 nodes

For three minutes, one node after another was paused for up to 1.5 s, 90 in all. Meanwhile two machines
were partitioned from the rest for 15 s, one machine was destroyed, the clock of one machine jumped
forward by an hour, and the controller's clock jumped back by an hour.

| workload | calls | keys, all linearizable | failed on the two partitioned machines | failed elsewhere |
| --- | --- | --- | --- | --- |
| 199 surviving clients of 16 threads, each with its own keys, values up to 64 KiB | 10,920,371 | 199,000 | 32 | 1 |
| 40 clients on shared keys, 1 to 64 MiB, `--max-clock-error 50ms` | 11,807 | 60 | 2 | 0 |

The first workload saturated the cores, and continued for a few minutes after the faults. Its one other
failure was a set that a [checkpoint](../docs/internals/repair.md#checkpoints) fenced before its commit, so its outcome
was unknown.
