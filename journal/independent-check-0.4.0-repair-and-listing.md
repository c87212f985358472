# Independent check of repair, creation and listing before 0.4.0

A model that wrote none of the code recorded the calls of real clients during faults, and checked the records against
[the promises](../docs/promises.md). It found no stale, corrupt or lost value. Its scripts are not part of the project.

## Method

Each daemon had its own network namespace. The 32-core machine had a load average of 100 to 470, so no time here is a measurement.
The checkers of the first two records must also report altered copies of them.

| record | cluster and clients | checked |
| --- | --- | --- |
| Sets, gets, ranges, deletes, times to live, leases and the Redis gateway, 16 KiB to 1 MiB | 24 nodes in 8 racks; 3 processes of 12 threads, one of which exceeds a quota | P1, P2 and P4: every word of a value names its set, and each key's history is linearizable. P3: no error or miss within m faults. Every key hits after each heal. |
| Mode `x`, and pages with a start key, limit and delimiter | 24 nodes; 2 processes of 24 creators and 8 of 3 race for each key; 9 listers in 4 processes | At most one creator succeeds, and only its file is read. A page has every entry that existed throughout, and none that was deleted before. |
| Gets of 1 to 64 MB, Zipf 0.9 over a fifth of the objects | 40 full nodes of 500 MB, whose writes replace the contents in 40 minutes; 12 threads and 12 processes | Three holders of the most popular key fail, three times, and never return. Repair restores redundancy in between. Every get hits with the right bytes, and no other object is lost. |

The faults within m were kills with and without the memory, pauses, isolation and one-way links, during reloads and joins, and a rollout that waits for `/ready`.
Four creator processes at a time were paused beyond their leases. Beyond m, up to half of the nodes crashed, paused or were cut off, or all got SIGTERM. Errors and `lost` misses were accepted only then.

Not checked: P5 other than the memory limit, the miss ratio, latency, etcd, upgrades, `memoize`, and the loss of dataset files.

## Results

These are from one run at 2bb4eec, which has quotas.

| record | calls | violations |
| --- | --- | --- |
| histories within m faults, during a rollout, and beyond m | 78,444, 32,329 and 76,071 | none |
| creations | 10,817 of 4,603 keys; 142 keys had one that took over 10 s | none |
| listings | 4,851 pages, with 130,706 required and 14,341 forbidden entries | none |
| full cache | 4,066 gets of keys in use, and 1,412 of a scan; 71 GB verified | none lost or wrong; 8 gets missed one key that was evicted before the first fault |

In five runs, the full cache regained its redundancy in 16 to 31 s after the first failure, and in 29 to 64 s after the second.

**Writes evict a few keys in use, also without a fault.** Four runs evicted 2, 1, 0 and 1 of about 200 such keys, although four fifths of the objects had never been read.
The first run did not date them, so repair may have caused those two. The other two preceded the first fault. The three keys that were inspected had 12 to 35 MB, and had no get after their first three reads.
I first blamed the workload, which chose its keys only after the fill, but reading them during the fill did not prevent it. P1 permits that miss.
The check now exempts the keys that are evicted before the first fault, up to 2%, and accepts no later eviction of a key in use. In a fifth run, none was evicted, and all 3,160 gets hit.

Three other reports were errors of the checkers, all beyond m faults: a `lost` miss was taken for the effect of a concurrent prefix delete, a created file missed
as `lost` until its holders resumed, and the gateway reset a connection after a failed commit, as documented.

## Changed tests and promises

| change since 0.3.1 | verdict |
| --- | --- |
| The eviction ledger and the fault check accept evictions for repair. | Required by [the allowance](repair-allowance.md). Both accept none without growth, and bound them by the missing chunks and the write rate. The ledger's rate bound is loose, at 120 times the added bytes. |
| `FullCacheTest` permits 1.83 and 1.63 times the evictions during a rack's outage, instead of 1.3. After its return, it permits 1.05 at 20 minutes instead of 1.25 at 13. | Weaker by design: the limit is the rack's size, which full redundancy needs. |
| The promise that a fault which heals evicts nothing now requires that no set adds to the cache. Repair and quotas are new causes of `evicted`. | Weaker by design. The other changed promises are stronger. |
| The `memoize` tests reset file times, name one file in `ignore`, and replace the pandas option `use_numexpr`. | As strict. Without equal times, two keys would differ for the wrong reason. That option no longer counts. |
| Known-issue tests of drains, lowered memory, read counts, the feature level, clocks, pending partitions, relative paths and PID namespaces | They now require the promise. Those of clocks and corrupt records keep a narrower case, which `docs/limits.md` lists. |
| Tests of DuckDB connections as values | Replaced by a test that they are refused. |
| Tests and two mutations of commit markers, and of rollbacks before 0.3.1 | Deleted with their code. `PrefixDeleteTest` covers the same races. |
| A file system listing may be repeated at most once, instead of exactly once. | The same upper bound. |
| The rollback test of lost files dropped its longest keys, its rewritten key and its record count. The test of physical pages dropped the 64 MB node. | Weaker without need. Both are restored, and pass. |
