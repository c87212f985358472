# File inputs that `memoize` missed

About 90 functions in the style of analysts ran against their unmemoized selves, with three versions of each input. These returned an old result.

| Input | Cause | Fix |
| --- | --- | --- |
| SQLite in WAL mode | A reader creates and removes the log, so the log counted as a temporary file. A later writer that stays open changes only the log | A temporary file that was looked for first must be missing. The `-shm` file, which readers modify, and the change time of the log, which SQLite's `fchown` sets for root, do not count |
| A DuckDB database that the process has open | A second connection only resolves the path, and changes are in the log until a checkpoint | A resolved file with DuckDB's header adds its `.wal` file |
| `DirEntry.stat`, and so fsspec's `ls` | It has no audit event | The method is wrapped |
| The newest directory by `getmtime` | A directory's status had no time | A separate operation, only for the user's code: libraries ask for the status of every directory that they pass |
| Any read below a decorator in `logging_utils.py` | The pattern for the `logging` package matched that name | The pattern needs a dot |
| "Unless the directory exists, extract into it", then read | The files counted as outputs, though the next call would skip the writes | Once the user's code creates a path that it found missing, reread outputs must be missing or as they were left |

Counting a library's lookup of a missing output too was rejected. Writers make the same lookup, so `f(1)`, `f(2)`, `f(1)` with one output path would miss.
In the cache, the frames show whether a `read_*` function made the lookup, so there it counts. A compiled library's lookup of a local file has no frames, and remains a known issue.

Forks, subprocesses and memoized calls in five threads, during a call that imported seven compiled libraries, crashed nothing. A child hung in about half of the runs: `memoize`
imported `numpy.random` while the parent's other thread held that module's lock. The child now skips an import that the fork interrupted.
