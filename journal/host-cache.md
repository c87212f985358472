# One copy of each value for a host

[docs/host-cache.md](../docs/host-cache.md) describes the design. This file has the alternatives.

## Problem

On a busy link the p99 of a get equalled that of an ideal queue, so only fewer bytes could lower it. Yet processes shared nothing. When 64
workers of a host read one 64 MiB object, it crossed the link 65 times, and the last waited about 4 s instead of 0.07 s. Threads shared a
transfer, but each had to copy it, and nothing was kept afterwards.

## Why it cannot be stale

A cache that answers needs invalidation, and a fill that races a delete then returns a deleted value. This one never answers: it maps a
whole record to its bytes, and each get takes the record from its own quorum. The price is one round trip for each hit.

| way to ask for the record | why not |
| --- | --- |
| `Stat` | It counts no access, so the nodes would evict the hottest objects. |
| A read without a chunk selection | After an overwrite, the bytes need a second round trip. It is the fallback below feature level 4. |
| A read that names the cached stripe (chosen) | Holders omit their bytes only if that is still the value. |

## Where the bytes live

`host_memory_cost` (`experiments/host_cache`) measures a 64 MiB value on one core of an AMD EPYC virtual machine, as the median of 9. The value takes 56 ms at 10 Gbit/s.

| ms | a new file for each value | one file, new huge pages | one file, reused huge pages |
| --- | --- | --- | --- |
| store | 30 | 11 | 4.9 |
| map, read each 4 KiB, unmap | 17 | 0.28 | 0.28 |
| free | 8.8 | 0.8 | none |

With new files a hit is only 3 times faster than the link. Shared memory has no huge pages by default, but `MADV_COLLAPSE` needs no setting.
The first plan was to fill small pages and then collapse them, which copies everything. Collapsing a range with one present small page only clears the rest.

**Wrong guess: one collapse for each page.** Each call drains the LRU caches of all cores, and waits for a kernel thread on each busy one. At a load of 90 on 24 cores,
32 calls took 12 to 230 ms and 12 to 16 ms of CPU, and 8 calls of four pages 7 to 38 ms and 7 to 14 ms. One call for everything takes 6 ms of CPU, but leaves
the clearing to one core. A get now collapses four pages at a time, and while fills recur, a thread keeps 64 MiB ready.

| option | why not |
| --- | --- |
| A named file for each value in `/dev/shm` | The costs above. Files outlive a killed last process, a truncation raises SIGBUS in every reader, and Docker's `/dev/shm` has 64 MB. |
| A sealed `memfd` for each value | Immutable, but never reusable, and a descriptor for each entry. An entry ends with the process that holds it. |
| A System V segment marked for removal | It cannot be mapped privately. |
| An agent on each host | Setup, and a process whose pause stops every get. |
| One sparse `memfd` (chosen) | The kernel frees it with the last process. In exchange, processes need one PID namespace, and nothing survives between two programs that run alone. |

Members announce their descriptor as a read lock on the directory `/dev/shm`, and a new process opens it through `/proc`. Passing it over a Unix socket would
cross PID namespaces, but needs a member that is running. It is only the fallback for workers that have called `setuid`, which `/proc` hides:
an independent tester (a model) found that each of them had a cache of its own. A lock on an open file description lasts as long as a mapping of it, also in a forked child, so it pins a result exactly
and takes no descriptor. These locks alone decide reuse. Everything else is advisory, so no process ever waits for a paused one's mutex.

## Who writes an entry

**Receiving directly into the entry** saves a copy, but the get must decide at its start. Then either data that is read once pays for shared memory, or a second reader
that arrives 5 ms later cannot share. It also writes unverified bytes, so a paused fetcher could damage an entry that another has completed.

**The fetcher therefore reads into its own buffer as before,** and copies verified pieces once somebody needs them, the earlier ones included. A reader that arrives at 75% of a lone
transfer causes less than 1.1 transfers in all (`SharedTransferTest`). All writers write equal bytes, so a takeover needs no fencing. A caller can write to its buffer during
`GetInto`, so such a copy is checked against the writer's checksum, or decompressed again.

**Publishing only at the end** was simpler, but a fetcher that dies at 75% would cost the others 75% of a transfer. With pieces, a follower reads the missing ones as ranges. For a compressed
value that read first took everything if it needed half of the blocks, which wasted 1.8 transfers in the simulator.

**Wrong guess: a get that names a cached stripe needs no claim.** The same tester overwrote a cached key, and 64 processes then read 4 to 9 copies on loopback: each had let the holders attach
the start of the new value to their records. Now only the first get of a key within a round trip does.

On an emulated 10 Gbit/s link and 8 cores, three followers of a 64 MiB value finish after 62 ms. If the fetcher is paused halfway they take 77 ms, and if it is killed 73 ms, with
1.06 values on the link (medians of 7; the worst are 71, 88 and 76 ms).

**Followers poll** every 0.1 to 2 ms, at half of the estimated remaining time. They need a timer for the fetcher's claim anyway.

**Wrong guess: a fixed claim of 10 ms.** When 64 processes copied a value to `bytes` on 8 cores, running fetchers lost their claims 34 times in four rounds, and the link carried 1.15 to 2.4 values. A
fetcher that finds its claim taken now makes that version's claims four times longer, up to 160 ms. A killed one never does. That left 6 takeovers and 1.16 to 1.37 values. Those 64 copies
still take 210 ms, which is the time that 8 cores need to clear and fill 4 GiB. Mapped results take 76 to 84 ms, or 124 ms in a round with a false takeover, against 58 ms alone.

### A host that lacks cores

That rule learns for each version anew, and only after a takeover. Now every fetcher also publishes how late its renewals run, and all claims of the host last eight times
the longest delay of the last 5 s. A delay above 150 ms is a pause and does not count, so a stopped process still costs the others 10 ms on a host with free cores.

Eight Python processes got twelve new values of 64 MiB at once, over loopback, on 8 cores with 32 busy loops. These are three alternating runs:

| claims | copies received, mean | of the first value | last to finish, median in ms |
| --- | --- | --- | --- |
| by version | 2.51, 2.39, 2.46 | 3.9, 1.0, 2.9 | 152, 138, 130 |
| also by the host's delay (chosen) | 1.26, 1.46, 1.25 | 2.9, 3.7, 2.8 | 151, 133, 129 |

The first value remains, because no fetcher has run late yet. The fetcher's state in `/proc` would tell a runnable process from a stopped one at once, but a frozen
cgroup looks like any sleep, and each follower would read a file for each thread. It was not built.

## Admission

Admitting on the second read never copies data that is read once, but a value that is read twice gains nothing. Admitting everything costs such data 5 to 11 ms of CPU for each 64 MiB.
So the host learns, for each class of keys, how many first reads are followed by a second, and admits at once above 1/16: about the ratio of a fill's time to a transfer's.

Open files read by ranges, so pyarrow's workers shared nothing at first. Fetching the whole value for any range would turn a 1 ms read into 56 ms. Ranges now pay for
themselves until they add up to 1.5 values, and only one of at least an eighth of the value may fetch all of it.

## Detecting damage

| a mapped hit of 64 MiB on 8 cores, reading each page, on loopback | ms |
| --- | --- |
| verify every piece, on all cores | 2.05 |
| verify only if the file may have changed (chosen) | 0.56 |
| `stat`, for comparison | 0.2 to 0.3 |

CRC-64 of 64 MiB is bound by memory: 2.6 ms on one core, and still 1.1 ms on eight. So the kernel's timestamps decide. `write` and a write fault change the modification time.
A write through a page that was mapped by a read changes nothing, but `mmap` changes the access time, which members avoid with `O_NOATIME`. Once that has changed, every hit verifies.
Members read each page before they write it, so that their own fills keep the stamp. One store into a new page of the index, without that read, made the first hit of each entry take 2.5 ms instead of 1.0.

**Wrong guess: an entry that was completed during a get needs no verification.** Seed 74 of `simulate run --host-cache` damaged an abandoned entry, which a later get then completed
and returned. Only an entry that was created or verified during the get is exempt now.

A program that maps the file with `O_NOATIME` and reads before it writes goes unnoticed for up to a minute. It could also write to `/proc/PID/mem`.

## Checks

Nine mutations in `check_mutations.py` remove a rule of the host cache, and a scripted test detects each. Of the seeds of `simulate run --host-cache`, 1 to 200 and 5,001 to 5,600 pass.

## Costs elsewhere

- A get of data that is read once makes no system call for the cache. Its table look-ups and bookkeeping are 1.5% of the client's CPU samples for 1 MiB values. On 8 cores of a busy machine, three alternating runs gave
  1.06 times the latency of a client without the cache at 1 MiB, which misses the target of 1.03, and 1.00 at 16 MiB. Interleaved in one process, 1 MiB gave 1.035. The profile does not explain the difference.
- Overwriting all of a mapped 64 MiB result takes 62 ms of copy-on-write faults, about the transfer that the hit saved. A fetcher that nobody waited for keeps its private buffer for that reason.
- A hit hides that a stripe is unreadable. The answer is right, but a fault test would prove less, so `fault_check` and the tests that start their own cluster keep no values unless they ask to.
- A gateway's `--memory` can nearly fill its cgroup, and its buffers grow faster than the cache can shrink. Its default limit is therefore what fits beside `--memory`.
