# The files of a memoized call

## Problem

In 0.3.1 a path counted by its name. `memoize` returned old rows after a CSV file was rewritten, and a colleague's rows if both had a private file at one
path. For relative paths, 279 lines guessed from strings and inotify events whether the working directory mattered, and three known issues remained.

## Finding the files

`strace` of DuckDB 1.5, Polars 1.44 and PyArrow 25 showed that each opens, lists and tests every file through the C library, at every query.

| Option | Why it lost |
| --- | --- |
| Wrap the readers of four libraries | Misses aliases, SQL that computes a path, DuckDB views over files, and plans built before the call. Needs an SQL parser and each library's rules for patterns, and follows their releases |
| inotify or fanotify | inotify needs the directories in advance, and names no process. fanotify needs privileges. Neither reports a missing file |
| seccomp notification or ptrace | Irreversible or forbidden in many containers, and slows every system call of the process |
| `LD_PRELOAD` | Must be set before the process starts |
| **Redirect the C library's file functions in the import tables of the loaded libraries** | Chosen: one table of 52 functions covers every library, with no knowledge of any |

An [earlier entry](bugs/memoize-relative-paths.md) rejected the last option, because an error would crash the user's process. The two hazards are handled in
`import_tables.cc`: a library that another thread is still relocating (`dlopen` with `RTLD_NOLOAD` waits for it), and read-only pages. A hook never takes the GIL,
since its caller may hold any lock. It writes to a log, with the address of the thread's `contextvars.Context`, which names the call also among tasks of one event loop.

The interpreter's own calls are not redirected, because only its frames tell an import from a read. It has audit events for most. `os.stat` has none, and a wrapper
would miss aliases and fail `os.stat in os.supports_dir_fd`, so the vectorcall slot of the function object is replaced.

## The condition

| Question | Chosen | Rejected |
| --- | --- | --- |
| A file's state | Size and modification time. Inode, device and change time only skip the comparison of a digest | Size and time alone: two files that are written within one tick, or a rewrite that restores the time, would be equal. The inode as a condition: copies on other hosts would miss. Content alone: reads every input at every hit |
| A rewrite within the timestamp's resolution | The computation waits until the tick has passed before it opens a fresh file | Git's rule, to hash a fresh file at each check: a large file that was fresh once would be read by every process forever |
| Where it is stored | An index under the call's key, and each result under a key of its own | The content type has 128 bytes. A header in the value: a caller would fetch 64 MB to reject it, and colleagues would replace each other's results. The state in the key: the files are not known before the call, and a delete would not find the results |
| Own files | A path that the call's own context created or truncated. A library's thread counts if the call's context touched the path too | Every write of the process: a thread that refreshes an input would make it look like an output |
| Concurrent calls | A finished call gives its files only to calls whose code can reach its function | To all running calls, as for environment variables: `executor.map` over 100 files would make each result depend on all |
| A pattern | The names in each listed directory | The matches: the libraries' patterns differ, and are not seen. `inputs=` has real patterns |

## Cost

CPU time of the calling thread in ms, as the medians of three alternating runs at a load average of 170, with 16 local nodes and small files on ext4.

| | 0.3.1 | now |
| --- | --- | --- |
| hit, 0 files | 0.46, 0.59, 0.54 | 0.49, 0.58, 0.87 |
| hit, 1 file | 0.50, 0.87, 0.38 | 1.11, 1.33, 1.27 |
| hit, 1,000 files | 0.54, 0.89, 0.39 | 10.7, 11.6, 10.7 |
| `refresh`, 1,000 files | 20, 22, 20 | 97, 90, 81 |

Of a hit with 1,000 files, `stat` and `faccessat` take at least 3.1 ms. The rest is JSON and comparisons in Python.

## Wrong guesses

- A Polars plan was expected to list its files at each `collect`. It lists them once, and its serialized state does not change, so a used plan and a new one had
  one key and different rows. A copy of the plan is now resolved at the end of the call, and must agree.
- Dask's `read_parquet` lists before the call, and the key omitted that list as a cache. It is in the key now.
- SQLite calls `getcwd` and `stat` through a table in its data, not through the import table. Absolute relocations are redirected too.
- Starting a spawned worker reads the working directory, which stopped hits from other directories.
- Libraries test an output path before they write it, so a missing output would have been a condition. Only the tests of the user's code count there.

## Files that a later call would read

A call that caught the error of `pyarrow.parquet.read_table`, and then wrote the file, kept hitting after the file was replaced. That reader and PyArrow's writer make the same `stat`,
and only the lookups of the user's code counted. The same stale hit followed any branch that wrote without reading again: `if exists(directory): read, else: write`, a marker file, a renamed directory, or an empty listing.

| Option | Result |
| --- | --- |
| Recognize readers by their frames, as was done for `stripecache://` | Misses each reader that is not named `read_*`, and those without a Python frame |
| Require that the path is still missing | Exact, but the second call always computes |
| **If any lookup or listing preceded a creation, each output must be missing or as the call left it** | Chosen |

The earlier fear was that a result would miss whenever another call overwrites its output. It misses once: the next computation finds the path, and so has no such condition.

A directory that could not be listed had the entries of an empty one, so a missing directory, a file and another user's unreadable directory all hit. A failed listing now has its `errno` as an entry.
