# Keeping memory across a reload or a crash

An upgrade drained each node and then refilled it, which moves every chunk twice, and a crash of more than m nodes
lost objects whose bytes had been in memory a moment before.

## Where the memory waits

Only the last option was built. The others were rejected by reasoning, and by [the need for huge pages](allocator.md).

| option | while serving | at a reload or crash |
| --- | --- | --- |
| a file in `/dev/shm` | No huge pages by default (`shmem_enabled` is `never`). `MADV_DONTNEED` no longer replaces a page under a zero-copy send. Containers get 64 MB. | No copy. The memory of a node that never returns stays until a reboot. |
| a memfd, passed across exec | The first two problems. | No copy, but a crash loses it unless another process holds the descriptor. |
| fork before exec | Nothing. | The pause includes the page tables, and a crash loses everything. |
| private memory, and a process that shares the address space | Nothing. | One local copy, mostly in the background. It survives SIGKILL, and a timeout frees it. |

Gets run all the time and reloads are rare, so the copy is the cheaper price: 33 GB took 40 s in the background, during
which reads of that node had a p99 of 10 ms. Pages that a socket still sends are unmapped but never overwritten.

## What moves first

| option | problem |
| --- | --- |
| copy chunk by chunk into a new layout | A chunk's extents are scattered, so old regions are freed late and the total exceeds `--memory`. |
| copy regions lazily, and write the rows anew | The old rows leave holes of about 100 bytes that nothing else fits, so a full node evicts. |
| copy regions lazily to the same offsets, with the rows in place | Chosen. The index needs every row, so the regions of the small tier move during the pause. |

With values of 1 to 64 MB the small tier has little but rows. Rows in an arena of their own would shorten the pause for
small values, but would stop filling the holes between small chunks.

The keeper reads the dead process's [lists](bugs/crash-inside-an-update.md) without locks or allocation. A faulty process can leave duplicate or
stale entries, so the new process validates each row, and claims each extent at most once. If the keeper faults, the node
starts empty. Records are reused after a crash only if their checksums hold; see `bug-crash-resets-group.md`.

## Same process id, or a true rollback

A new process that takes over from a running one could be abandoned at any step, but supervisors and containers track
the process id. The node therefore calls exec, after a trial run of the new program has validated everything that a start
can reject. A program that passes the trial and then crashes is an ordinary crash.

## Failures found

| found by | failure | fix |
| --- | --- | --- |
| a test that counts daemons | `pgrep` and memory monitors saw every node twice. | The keeper's first thread exits, which hides its command line and size. |
| SIGKILL during reloads | The trial held the listening socket, so the restarted node could not bind. | The trial gets an unbound socket. |
| random bit flips in inherited rows | No wrong answer, but a chunk whose version has become higher is never collected. | None: rows have no checksum, and it costs one chunk. |

A 150 s run on 16 nodes under a load of half sets had six kills of 6 nodes, 15 reloads of all nodes and 15 kills in mid-reload.
It gave no wrong answer in 22,807 gets, and lost none of 120 objects that were never rewritten. A kill in mid-reload loses the
regions that have not moved, so such a node counts as a failed holder.
