# The CPU time of a message

**Result.** The five CPU and loopback targets stay missed, and this entry has the limit of each. Half of the CPU time of a small call is less than a program without any protocol
needs for the same messages. On a link, each saving that was found costs latency, except a faster AES-GCM. Only a hashed look-up of a node's groups and smaller code were adopted.

## Method

Profiles are `perf record` on 8 reserved cores of a loaded AMD family 26 virtual machine, which has no performance counters. Two equal runs there differ by up to 20%, so three other methods decide:

- **Counts** of system calls, packets and context switches, from tracepoints.
- **Variants in one cluster.** Each of 200 nodes starts one of the variants, and `/proc/PID/schedstat` gives its CPU time for each wakeup. All variants share the same noise, and two equal ones differed by 0.3%.
- **A 32-core machine** of family 25, with three alternating rounds. Its cores waited 429, 165 and 131 s for the host's in rounds of 2 minutes, so its latencies are poor. Its build had [the early threshold](#one-wakeup-for-each-reply) unless stated.

## Small calls

`experiments/roofline/fan_out_main.cc` asks 12 of 200 processes for replies of the `scaled` profile's sizes and delay. It has no protocol, index, checksum or background work.

| CPU time for each call, us | clients | servers | in all |
| --- | --- | --- | --- |
| the probe, 32 cores, three rounds | 526, 488, 452 | 1,097, 1,022, 958 | 1,623, 1,510, 1,410 |
| `scaled` in the same rounds | 1,152, 891, 875 | 2,686, 2,251, 2,231 | 3,838, 3,142, 3,106 |
| the probe, 8 cores | 461 | 946 | 1,407 |
| the same without the emulated delay | 391 | 533 | 924 |

The probe's call visits 12 nodes. The profile's mean call visits 14.2, because a set visits 16 twice. **So the messages alone take 1.7 to 1.9 ms, and the target is 1.55.**
A third of that is the timer of the emulated delay. A cheaper emulation would lower the figure, but help no user, so it was left alone.

The other 45% are the product's. No function has over 3% of the samples, and the first one that a woken node calls in each library takes about 1 us, however short it is. So the cost looked like TLB misses:

| variant of the node | us for each wakeup | unchanged nodes in the same run |
| --- | --- | --- |
| code copied to huge pages | 70.7 | 58.5 |
| heap on huge pages | 58.2 | 58.5 |
| static libstdc++, and immediate binding | 59.9 | 58.5 |
| no address randomization | 55.1 | 58.5 |
| the 772 sampled functions linked together, on 346 pages instead of 483 | 55.2 | 55.2 |
| link-time optimization of the 28 files on a request's path | 63.7 | 63.1 |
| `-Os` for those files | 69.6 | 63.3 |
| a loop without `LoopScheduler` and its mutex, and no counter of received bytes | 58.1, 59.8 | 59.1, 61.0 |
| **a hash table of the node's groups** | 72.0, 57.1 | 73.2, 57.8 |

That guess was wrong. Private huge pages lose the code that 200 processes share in the L3 cache, and equal addresses help, probably the branch predictor. The cost is in cold caches and predictors, and no link option removes it.
The tree of a node's groups was the most expensive data structure, and the hash table beside it saves 1.4% at 1,024 groups. A second event loop for daemons is not worth its 1.8%.

**Requests** at half of the profile's rate, for each second: 15,000 reads, 2,400 each of reservations, commits and notices of a saved value, 1,700 uploads, 1,300 notices of a get's outcome, and 3,100 of maintenance, pings and heartbeats.
Reads are half of them, so a smaller read quorum was the next idea.

**Seven members do not suffice.** Seven of 16 intersect every write quorum, and a flag that the notice of a saved value sets could show that their newest version is on one.
But a read must also meet the S = N-Q+1 = 7 members that have accepted a new configuration. Seven other members could answer in the old epoch after the new one has saved a write.
Reads of R members therefore need S = N-R+1 = 10, and a group would then be reset after 7 deaths instead of 10 ([quorum-sizes.md](quorum-sizes.md)). That weakens a promise, so it was not modeled.

**Code size** matters for another reason: resident code counts against `--memory`. A node of 64 MB had 4.17 MB of its own code resident, and its capacity fell below the 70% that a test requires.
On three sampled files, `-O2` saved 9% of the code and `-Os` 39%. With `-Os` for membership, reloads and maintenance, 3.24 MB are resident, and a wakeup takes 63.3 us instead of 62.4. The data path keeps `-O3`.

### Their latency

A typical get, from the client's system calls in a run with 32 nodes, in us after its start:

| us | step |
| --- | --- |
| 0 to 90, or to 190 | The call is posted, the previous call's two unneeded replies are read, and the requests are built. |
| to 370 | 12 `sendmsg` calls of 15 to 30 us. Each runs the node's TCP stack and interrupts its halted core. |
| to 840 | The first reply, after the delay of 500 us. |
| to 1,000 | The tenth reply, which follows the tenth `sendmsg` by the same time. |
| to 1,050 | The operation ends, and queues its notice. |

Only 4 of 8,146 gets under faults replaced a request, so hedging is not in the p99. The gets from p96 to p98 are slower in every phase, including the load generator's own wakeup, which takes 510 us instead of 56.
On that loaded machine, the tail is therefore the wait of 216 processes for cores.

Running small reads and writes inside the iteration, instead of [queueing each](connection-ownership.md#options), lowered the clients' share of the CPU time from 27.4, 27.5 and 27.6% to 27.1, 27.3 and 27.0%, with no visible change in latency.
On links, with I/O threads, it raised the get p50 in all three rounds: 22.6, 18.9 and 13.8 ms against 22.0, 14.0 and 12.6. It was not adopted.

### Against release 0.3.1

The get p50 of `scaled` under faults is [4 to 7% above that of 0.3.1](measurements-0.4.0.md#the-release-candidate). **It was not restored.** Three rounds on the 32-core machine selected variants by an environment variable, with 300 MB of objects
and 10,000 gets each. Only the first was undisturbed throughout. A dash is a run with 3 s or more of steal time. No get failed, missed or was wrong.

| variant | get p50, ms | get p99, ms | CPU us for each call |
| --- | --- | --- | --- |
| release 0.3.1 | 1.413, -, 1.309 | 2.49, -, 2.83 | 3,085, -, 3,012 |
| this release | 1.494, -, - | 2.53, -, - | 3,162, -, - |
| `transfer_threads=0` | 1.446, 1.360, 1.345 | 3.02, 2.78, 2.67 | 3,165, 3,047, 2,941 |
| *early*: a caller that takes the idle loop sends its requests before it polls | 1.448, -, - | 2.64, -, - | 3,243, -, - |
| *inline*: without active I/O threads, transfers under 32 KiB run inside the iteration | 1.503, -, - | 3.35, -, - | 3,105, -, - |
| both | 1.498, 1.345, - | 3.51, 3.55, - | 3,222, 2,972, - |
| **the probe,** until the tenth of 12 replies (steal time not recorded) | **0.940, 0.937, 0.891** | **1.31, 1.31, 1.23** | 1,256, 1,288, 1,153 |

Of the 81 us in the first round, 48 disappear without transfer threads. They are the queued reads and writes, the choice of a loop and the meter of its utilization, which [gave one process 1.6 times the throughput](connection-ownership.md). The other 35 us remain in both rounds that compare it with 0.3.1.
No single cause was found for those. In simultaneous profiles of both releases, the nodes had the same distribution of system calls, and 5% fewer samples. The client's profile is flat: its largest class, `Connection`, has 4%, and `malloc` and `free` have 5%.
Since 0.3.1, a get also passes the host cache's layer and the phase tracer, and writes a notice of its outcome, each with cold caches.

To compare variants on the loaded development machine, one run switched between them every 200 ms, so that all had the same noise. It had 64 nodes and 150 gets/s in each process.

| run; gets for each cell | unchanged: p50; p99 in us | variant |
| --- | --- | --- |
| *early*; 2,700 | 1,449; 6,185 and 1,482; 6,485 | 1,457; 7,372 and 1,452; 6,751 |
| *early*; 8,100 | 1,682; 7,979 | 1,650; 8,560 |
| *inline*, in the same run | | 1,907; 20,206 |
| *early*, but with queued writes; 10,000 | 1,971; 10,122 and 1,905; 9,531 | 1,940; 10,743 and 1,915; 10,204 |

*Early* gains up to 3% of the p50, and had a higher p99 in all six comparisons. The probable cause is that the unread replies include those that would have cleared a node's suspicion. *Inline* is worse, against the guess that the queue is pure overhead:
probably a second caller cannot send its requests while an iteration runs. Neither was adopted.

**The limit.** The target p99 of 2.0 ms is 1.5 times the probe's, which has no paused node, set or maintenance. The product's p50 is already 1.6 times the probe's, and its p99 1.9 times.

## On a link

One host reads 80% of 10 Gbit/s from 16 nodes, without TLS, in requests of 256 KiB. One run each, in seconds for each GB:

| | stripecache | memcached |
| --- | --- | --- |
| the emulated link, TCP's receive path and the wakeups in it (softirq) | 0.93 | 0.66 |
| the server's send calls | 0.29 | 0.25 |
| the client's receive calls | 0.17 | 0.19 |
| waiting for events | 0.32 | 0.21 |
| the server's user space, with its maintenance | 0.30 | 0.04 |
| the client's user space, with checksums and the benchmark's check | 0.28 | 0.07 |
| the rest | 0.16 | 0.04 |
| **in all** | **2.45** | **1.46** |

The bytes cost the same. The difference of 1 s/GB is 250 us for each request: its packets, one wakeup of a cold node, and two of the client.
The target of 1.1 times memcached's leaves 0.15 s/GB, so it needs **requests of about 1.7 MiB, which is the whole window** that a switch buffer of 2 MB allows. The link needs [four at once](get-messages.md#larger-requests).
The [allowance for processing](processing-allowance.md) has since raised requests to at most 448 KiB.

| tried | result |
| --- | --- |
| The node copies instead of splicing. `splice` sends 16 pages at a time, which leaves a packet of one segment after each. | 2.47 s/GB instead of 2.45. |
| I/O threads start after 3 ms of work instead of 0.5, and at once only from 1 MiB. With TLS, at saturation. | 0.80, 0.82 and 0.79 GB/s instead of 0.85, 0.88 and 0.73, for 1.48, 1.46 and 1.38 s/GB in the client instead of 1.47, 1.52 and 1.75. Inconclusive. |

### One wakeup for each reply

A reply's first packets wake the client, which reads the header, raises `SO_RCVLOWAT` to the rest of the frame, and sleeps again. [An experiment](../experiments/early_threshold) raises it when the request is sent.
It reports the reply's start as earlier by the payload's time on the link, since the window is learned from that time.

| 60% of one link, single runs of 150 gets | plain text | with the patch | TLS | with the patch |
| --- | --- | --- | --- | --- |
| the client's context switches for each request | 2.1 | 1.4 | 2.1 | 1.4 |
| the client's CPU, s/GB | 0.93 | 0.82 | 1.15 | 1.07 |
| the client's `sendmsg` calls for each second | 2,430 | 2,679 | 2,436 | 2,771 |
| get p99, ms | 195 | 214 | 198 | 224 |

On 32 cores, before that correction and the allowance, the client took 1.68, 1.34 and 1.21 s/GB instead of 1.80, 1.57 and 1.27, and the quietest round had a p99 of 738 instead of 485 ms.
A payload that is encrypted or interleaved with others takes longer than its time on the link. The window takes that for a queue and shrinks, which shows as a tenth more requests.
The p99 is the main number, so the patch is not adopted. An exact time of the first packet would remove the objection.

A node that waits for 256 KiB of an upload had 14% fewer context switches, and sets took 6% less CPU time, but their p50 was 20.9 instead of 17.4 ms in that one run.

### TLS

With OpenSSL 3.0, libcrypto has 24 to 26% of all samples, and three quarters of that are in the loop of AES-GCM itself. The record layer adds no copy. On one core of family 26, with records of 16 KiB:

| AES-128-GCM | GB/s |
| --- | --- |
| OpenSSL 3.0, as in Debian 12 | 4.7 |
| libgcrypt 1.10 | 5.0 |
| Intel's IPsec library 1.3, with AVX2; with AVX-512 | 4.6; 14.3 |
| OpenSSL 3.6, as in the wheel | 18.9 |

With OpenSSL 3.6, one host's gets took 2.9 s/GB in all instead of 3.8 and 4.0. Family 25 has no AVX-512, and took 4.5, 3.7 and 4.0 instead of 4.1, 4.3 and 4.0. [An earlier comparison](tls.md#speed) without a gain probably ran on such a machine.
The IPsec library was rejected: it would be a second cipher of 12 MB to review, for the same processors on which a newer OpenSSL is faster still.
Prefetching the plain text in steps of 1 to 16 KiB gained nothing with OpenSSL 3.0: 0.24 to 0.25 s/GB from memory, against 0.24.

## Loopback

**Sets did not regress.** Their ratio to memcached depends on the machine. On the 8 cores, 0.3.1 took 1.46 and 1.41 s/GB, this release 1.15 and 1.36, and memcached 0.47 and 0.46, which gives 3.1 and 2.7 times.
On 32 saturated cores, both backends wait for memory: 2.44, 2.46 and 2.50 against 1.41, 1.31 and 1.31, or 1.9 times.

| bytes to and from memory for each byte of a value, by calculation | get | set |
| --- | --- | --- |
| the sender reads the value | 1 | 2: the encoder and the socket's copy |
| parity is loaded, written and read | | about 1 |
| the socket's pages are written and read, if they leave the cache | | up to 3 |
| the receiver writes, without loading | 1 | 1.35 |
| the benchmark checks the value | 1 | |
| **in all** | **3** | **4.4 to 7.4** |

With one set for 8 gets, the 32 cores moved 20.6 and 20.4 GB/s in the two quieter rounds, and 20.6 and 20.3 without I/O and worker threads, which saved 7% of the CPU time. So those threads are not the limit.
A window of 8 MiB instead of 256 left sets on the 8 cores within the noise, and one of 2 MiB cost 12% more CPU time, for its smaller parts.

A last comparison ran `1ac97965` on another 32-core machine, whose cores waited 323, 459 and 487 s for the host's in rounds of one minute. It is too disturbed for the manual, and its latencies are omitted.

| three rounds | this release | 0.3.1 | memcached |
| --- | --- | --- | --- |
| gets of one process, GB/s | 17.7, 20.1, 13.8 | | 10.5, 14.1, 11.8 |
| one set for 8 gets, GB/s | 3.9, 19.1, 16.2 | | 13.4, 14.2, 14.1 |
| sets, CPU s/GB | 2.69, 2.61, 2.54 | 2.52, 2.84, 2.66 | 1.33, 1.16, 1.15 |
| `scaled` under faults, CPU us for each call | 3,455, 4,102, 3,939 | 3,749, 3,484, 3,455 | |

In the same rounds, 32 processes that only copy with non-temporal stores and read the copy, as a get does, reached 37.7, 38.2 and 37.5 GB/s. Twice memcached's 15 to 18 GB/s on a quiet machine is 80 to 95% of that, before any TCP or parity.
The `scaled` row needs a quiet machine to rule out a regression.

Sending the data chunks by reference would save a fifth of a set's CPU time. But the kernel could then read the caller's buffer after `Cancel` has returned, which [the client promises](../docs/internals/client-runtime.md) not to do. It would apply only to loopback.

**Sets on separate machines** filled the cache at [a third of plain TCP's rate](where-the-time-goes.md#what-stands-in-the-way). Ten processes on an emulated link of 3 Gbit/s and 2.5 ms stored 0.19 GB/s, which is about 0.26 with parity, against memcached's 0.28.
So the protocol does not explain it. Those nodes touched their memory for the first time, in virtual machines, but that is untested.
