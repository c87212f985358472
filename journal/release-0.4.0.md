# Release checks of 0.4.0

A model ran these on 32 cores that other work kept at a load of 60 to 290. They check answers, not speed.

## Upgrade

The check followed the changelog's steps on a cluster of `be5ca7b`, to `2680b97e`. The cluster had 16 to 20 nodes of 400 MB, token files and a Redis gateway, behind a veth so that TLS applied.
Release 0.3.1 had filled it until it evicted, with values of 1 to 64 MB, a partitioned Parquet dataset, and pandas, Polars, Arrow, NumPy and plain objects.
Python clients of both releases and a Redis client then read all of those, rewrote datasets, overwrote keys, and checked that each other's keys were at least as new as the last acknowledged set.
The steps were the reload, `upgrade finalize`, `tls = required`, named tokens, `enable-zones`, and, after a rewrite of all objects, the kill of a zone.

| zones | gets | sets | stored objects | datasets | evictions during the steps |
| --- | --- | --- | --- | --- | --- |
| 3 | 5,749 | 962 | 1,475 | 349 | 11 |
| 3 | 4,367 | 970 | 1,115 | 266 | 137 |
| 4 | 3,540 | 788 | 900 | 215 | 100 |
| 5 | 7,161 | 1,589 | 1,815 | 432 | 247 |
| 3, to `7d301985` | 2,176 | 482 | 540 | 125 | 104 |

No call missed, failed or returned a wrong or stale value, apart from the Redis client's reconnections at the gateway's restarts. At the end, every key that was still listed had its value.
Nodes paused for 36 to 91 ms in the first run's reload, and for up to 586 ms at a load of 160.

| finding | change |
| --- | --- |
| The step "remove the shared tokens from the daemons' files" left them valid, because an empty file is invalid. `status` warned. | The step is a rotation. |
| The package replaces `libstripecache.so.0.3`, so dynamically linked programs stop loading. The changelog did not say so. | It does. |
| A gateway with `tls = required` also refuses plain text on loopback. | The step names those clients. |
| No test passed stored objects between 0.3.1 and this release, or ran a client of 0.3.1 against zones. | Both have tests. |

## Programs of 0.3.1

The examples of 0.3.1's README and of its pages on the command line, Python, datasets, `memoize`, C++ and the Redis gateway ran unchanged, apart from addresses and the variables that they assume.
A comparison of 919 command-line options, Python parameters, JSON fields and metric names found none removed. Two defaults became `None` with the same effect: the `prefix` of `memoize`, and the `timeout` of the file system.

## A fresh clone

The clone of `e0bc6bc7` had no conda environment, and used the compiler cache. The main job was to set 64 MB, kill two holders, pause a third, and get the value.

| check | result |
| --- | --- |
| `make demo` | Passes. |
| The Debian package, installed by APT in a minimal Debian 12 root | Runs the main job as an unprivileged user. No systemd unit was started. |
| The wheel for Python 3.11, in that root | Runs the main job. |
| `pip install git+file://...` | Runs the main job, with `--no-build-isolation`. The default was not tested, because no package index was reachable. |
| `make test` | All 1,612 unit tests passed. Three of 1,487 integration tests failed. |

| failed test | cause | change |
| --- | --- | --- |
| `test_no_call_fails_while_one_zone_after_another_is_lost` | A [defect of repair](zones.md#a-duplicate-hid-a-dependence). | Fixed. |
| `test_deadline_covers_all_reads_of_columns` | It set the monotonic clock back by an hour, to a negative time on a machine that had just booted. | It sets the clock to 0, with the uptime as the deadline. |
| `test_physical_pages_stay_under_limit_with_readers_that_exit` | It measured 1.09 of the limit at a load of 290, and 0.96 in three repetitions. The cause is not proven. | See below. |

That measurement had two errors. It scanned a running process, so a page that moved meanwhile counted twice. It also counted each huge page of the program's file in full, although the kernel can reclaim the unmapped part:
an idle node that mold had linked mapped four. The scan now pauses the node, and counts only anonymous huge pages in full. The limit is unchanged, and a node that does not split its huge pages still fails, with 1.33.
