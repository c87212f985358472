# Independent check of the host cache before 0.4.0

A model that wrote none of the code recorded the calls of Python clients during faults, and checked the records against
[the promises](../docs/promises.md) and [the host cache's](../docs/host-cache.md). It found no stale, mixed, corrupt or lost value, and no
result that changed. Its scripts are not part of the project.

## Method

Every 8-byte word of a value identifies its set. Values had 0.3 to 64 MB, and half were compressible. Ten or 16 processes
overwrote, deleted and expired 12 keys, and read them through `get`, `get_into`, `get_range`, `get_object`, columns, batches and asyncio with cancellation.
Their host cache limits were 24 to 200 MB. They were paused, killed and forked during calls. Up to 3 of 18 or 36 nodes at a time were paused,
reloaded or killed, and one of those lost its memory each time.

The variants had a full cache with bursts of sets, named tokens with `--tls required`, clients and nodes of 0.3.1, and broadcasts to 16 hosts.

| promise | check |
| --- | --- |
| P1, P2, P4 | Each result has the words and the size of one set of its key. No get returns a state that a completed call had already replaced, or an expired value |
| P3 | No call fails, and no get counts `get.lost`. A miss needs a delete or an expiry. In a full cache, it requires only that the value never returns |
| A result never changes | Processes hold results, write to some, and verify them later. So do their forked children, also after all clients have exited |

Each run must report 20 planted errors. With exclusive range locks disabled through `LD_PRELOAD`, a run of 15 s reported 156 changed results.

## Results

These are the sums of 30 runs of 45 or 100 s, up to 0eb62247. All but 4 had sets in two round trips and sliced replicas. The load average was over 100.

| | count |
| --- | --- |
| gets; verified bytes | 182,921; 1.4 TB |
| saved sets; deletes; writes whose process was killed | 25,747; 1,363; 144 |
| `host_cache.hit`, `shared_transfer`, `fill`, `takeover`, `bypass` | 77,526; 8,636; 14,857; 10,497; 10,419 |
| results verified again; mapped ones; of those, written and orphaned | 25,247; 12,244; 3,942 and 665 |
| pauses and kills of clients; faults of nodes | 5,559 and 408; 969 |
| violations | 0 |

One run failed its own coverage check, because no get used a replica. With TLS at that load, simultaneous gets rarely
caused a burst: at most 135 replica reads in a run. Longer broadcast phases without TLS caused thousands.

| further claim | result |
| --- | --- |
| A revoked token, or one with another prefix, in the same process, in another and through the Redis gateway | Refused, while the value is cached |
| Two users; two clusters with the same keys; a cluster that restarts empty, with and without its state files | Nothing passes between them |
| No quorum | `unavailable`, while the value is cached |
| Hits count as accesses | A key that only the host cache served survived 124 evictions from a full cache |
| Low limits on addresses, data, file size, threads, descriptors and mappings; a tiny, full, read-only or missing `/dev/shm`; no `/proc` | Right values, apart from the last finding below |
| Entries damaged by writes, holes and mappings; abandoned entries; bit errors in the index; a buffer overwritten during `get_into` | Right values |
| Memory | 99 MB at a limit of 100 MB. 11 MB with one 8 MB result after 66 s, or after 5 s of a mocked shortage. 0.3 MB once its holder is killed. No file remains |
| A fetcher is paused or killed, on 8 reserved cores | The others' gets of 64 MB take 21 and 24 ms instead of 9 (medians of 15, maximum 37) |
| 23 values of `STRIPECACHE_HOST_CACHE_SIZE` | Accepted, or a `ValueError` that names the variable |

Not checked: a real cgroup limit, network partitions, more than m failed holders, the S3 gateway, fsspec, and the C++ interface by itself.

## Findings

| finding | state |
| --- | --- |
| After an overwrite, simultaneous gets of a 64 MB key received 2 to 4 copies with 8 processes, and 4 to 9 with 64. | Fixed: 1.00 copies in 8 of 8 rounds with 8 processes |
| Workers that call `setuid` without `exec` each had a cache of their own. | Fixed. Their socket gives another user no descriptor |
| On a host that lacks cores, a running fetcher looks paused. Over loopback, 64 processes on 8 cores received 1.0 to 2.4 copies, and 8 processes at a load average of 120 up to 3.8. | [Reduced](host-cache.md#a-host-that-lacks-cores) to 1.3 copies on average |
| At the very limit, a get can fail that would succeed without the cache: with 10 free descriptors, or 20 MB of addresses. With at most 40 free mappings, a process can abort in glibc or hang, also without the cache. | [Fixed for descriptors](connection-limit.md#a-process-with-ten-free-descriptors). The cache is not the cause for addresses |
