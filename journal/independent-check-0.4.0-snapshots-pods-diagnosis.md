# Independent check of snapshots, pod replacement and diagnosis before 0.4.0

A model that wrote none of the code used these features on local clusters of 3 to 23 nodes, and compared the results with [snapshots](../docs/snapshots.md),
[Kubernetes](../docs/kubernetes.md), [diagnosis](../docs/diagnosis.md) and [quotas](../docs/namespaces.md). It also read the decoder of dataclasses, the joblib backend and the handover.
Each scenario ran once, at a load average of about 100, so no time here is a measurement. Its scripts are not part of the project.

## Defects

| defect | cause | state |
| --- | --- | --- |
| `get_object` ran methods that the writer chose, without pickle. | A description could pass a dataclass to another decoder. That of a Polars series calls `to_series`, which could be an attribute that held any loaded dataclass with `__call__`. Others ran `__iter__`, `__getitem__` or a property. | Fixed in `87947985`, and checked again. |
| joblib returned the result of other code: 52 instead of 39. | joblib's `call` compares no code, and the backend then assumed the stored code. | Fixed in `5559ac3e`, and checked again. |
| `get --trace` named the phase `link` for a get that waited for paused nodes. The documents send the reader of that phase to other gets on the host. | `link` was the default once all requests were late, also if no holder remained to ask. | Fixed, with `WaitsForRepliesWhileTooFewHoldersAnswer`. |
| `call` on a function that the process has just redefined replaces the earlier code's result. | The same omission in joblib, whose file backend returned the same wrong value. A backend is not told which function calls it. | Open, and in [the documents](../docs/python.md#joblib). |

## Snapshots

| scenario | result |
| --- | --- |
| 7 writers by 6 readers: pandas, PyArrow, Dask, DuckDB, and Polars and PyArrow through S3 | Complete or an error. The errors were the libraries' own: pandas and Dask reject the partitions of Polars, and Polars rejects Dask's `_metadata`. |
| An empty frame | `ValueError` from the writers that then create no file. Dask's reads as 0 rows. |
| 15 odd names, and partition values with `/`, `%`, `..` and `*` | Complete or an error. Polars cannot read a bucket with a colon or a leading space. |
| A file, a partition, the manifest or all of them removed in 8 ways; 12 readers, with counts, globs and `on_error="omit"` | No short result. A process that had cached the manifest still read all files after only the manifest was deleted. |
| 4 writers of one name, one killed about twice a second, and 4 readers for 40 s | 616 complete reads, 307 `DataLost` errors for freed snapshots, none mixed or short. One later write freed everything else. |
| The same with files of 1.6 MB and the host cache | 534 complete reads and 826 such errors. |
| A snapshot of twice its quota, published at once or after 25 s | `DataLostError`, and nothing published. |
| 200 publications with deadlines of 1 to 20 ms | The 77 that succeeded were visible, and none of the 101 that were refused or unavailable. Of 22 with an unknown outcome, 3 were. |
| Tokens: the team's, read-only, another team's, and for `NAME` and `NAME/` | As documented. A token for `NAME/` does not cover `NAME.snapshots/`, and the error names both. |
| A plain dataset, then 5 of 7 nodes restart empty. The writer's or the restarted nodes' clocks are a day ahead or behind (libfaketime). | Reads raise, also after an append. A new dataset and a rewritten one read complete. |

## Pod replacement

Seven nodes with m = 2 ran in private PID namespaces, with about 230 MB each and a new address for each container. Two threads read and overwrote 638 values, and compared every byte.
At the end all values were read, in all runs but one after two more hosts were killed. A third thread sampled the listening sockets every 20 ms, and never saw two of one identity.

| scenario | result |
| --- | --- |
| SIGKILL of the old container, the new one or its node process while memory moves, 3 times each | No miss, error or wrong value. |
| The same for the old or the new container in 5 or 6 consecutive handovers of a rollout | The next handover waits for the repair, 15 to 27 s. No miss during the rollout. |
| A rollback after 3 of 7 handovers | The three old containers got their memory back, and the other four never stopped. |
| Two standbys at once | The node passes through both, with its memory. |
| 20 s of SIGSTOP: the old container before or during the move, the new one, or a peer | No miss. A paused keeper stops further handovers. |
| The controller is killed in mid-rollout | The handovers stop, and continue after its restart. |
| A full cache | It listed 568 objects before and 577 after. |
| `--memory` from 200 to 90 MB | 305 hits, 159 `evicted` and none `lost`. The first new node peaked at 169 MB, which is why the old limit must stay. |

Two results are within the promises, but worth knowing:

- If m other nodes die just after a handover, some gets miss as `lost` until the new incarnation has joined its groups. There were 4 such misses within 0.2 s in one run and 14 in another, and the keys still had their values.
  There were none when the kills followed the new pod's readiness. A handover requires a margin of only one chunk.
- A killed new container loses the memory that is still in the old one too. Up to `node.maxSurge` hosts move memory at once, so a fault that kills all new containers late in their moves would exceed m. Moves of under a second cannot show that.

`test_chart.py` and `test_python_kubernetes.py` passed, with their own API server.

## Diagnosis

| scenario | result |
| --- | --- |
| 600 keys are set, deleted and expired in rounds, while 3 of 20 nodes are paused, drained or killed, and then all are reset | No wrong reason, age or `history_seconds` in 7,200 answers. Before the reset, at most 3% were no longer known. |
| A second removal of another kind, also while two members are paused | Always the latest reason, and no stale `eviction_cause`. |
| A reload or a replacement of every node | All reasons become `no_record`, with a short `history_seconds`. So a rollout erases the history. |
| A token with four prefixes, beside keys that share their directories | `usage`, `top`, `delete --dry-run`, `get --trace`, `inspect` and `explain_miss` showed no other key, and counted none of their bytes. |
| Keys with ESC, NUL, newline, C1 controls and invalid UTF-8 | Escaped. U+202E, which reverses the display of a line, is printed as it is. |
| 2 of 7 nodes paused; then 5 | `usage` is exact, and `top` names the two. Then each command fails with exit code 3, and prints no partial result. |
| Deadlines of 1 us to 30 ms: 480 writes each through `set`, asyncio, `delete`, fsspec, Redis and S3 | None of 1,193 refused writes took effect, and every successful one did. |
| 240 writes with a deadline, while 3 to 7 nodes pause in the middle and resume afterwards | None of 58 refused writes took effect. |

A batch that raises `RefusedError` can have saved its other keys, as documented. The deadlines of the gateways and of the file system had no test, and now have.

## Quotas and write bursts

| scenario, on 20 nodes | result |
| --- | --- |
| A backfill of 8 GB with a quota of 400 MB, and a `recompute_cost` of a million seconds | At most 1.03 of the quota in 11 samples. All 425 reserved objects hit, and another team's 100 objects never missed. |
| The same without a quota | All reserved objects hit. The other team kept 37 of 100, and 41 when the cost was 600, so the cost displaced nothing. It read each object only about once for each turnover of the cache. |
| 300 processes each set 0.5 or 4 MB at once in a full cache | All were saved and hit. The loopback device carried 1.15 and 1.04 times the coded bytes. |

## Not checked

R, rclone and Spark on snapshots; `helm rollback` itself; cgroup limits; handovers of large nodes or between releases; and bursts of 1,000 processes.
