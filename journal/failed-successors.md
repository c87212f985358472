# Keeping memory through failed successors

[The first keeper](reload.md) served one successor and exited when that one disconnected. Five of 16 nodes that crashed just
after a reload lost 92 of 120 objects. The snapshot of records and promises traveled in a descriptor across exec, so a program
that aborted at startup lost it. The next process also adopted the regions that had never moved, which were zeros, and
`status` counted their chunks as healthy.

## Who has a region after a second failure

Only the last option was built.

| option | problem |
| --- | --- |
| Keep the old memory until the new process has proved itself. | Twice `--memory`, and no run time is a proof. |
| The new keeper inherits the connection, and forwards requests to the old one. | A crash leaves the stream in mid-region, and each failure adds a hop. |
| Every keeper listens until it is empty, and a starting node asks all of them. | Chosen. It needs a way to find them. |

Each keeper reports the state of each of its regions, and the newest one that has a region supplies it. A successor marks a
region as present before it asks the keeper to free it, so a crash between the two leaves a duplicate and never a gap. A chunk
in a region that nobody has is not adopted.

A keeper retains the heap of its process, so their number needs a limit. Loading regions by offset would make each process
of a crash loop move the same first regions again, and never empty the keepers that have scattered ones. The smallest keeper is
therefore emptied first, and a start empties keepers until each tier has eight sources. In 300 SIGKILLs of one node, 0 to 100 ms
after each start and under gets, every start that finished its adoption had all 232 MB, and at most 12 keepers existed at once.

Socket names end in a time and 64 random bits, and a node finds them in `/proc/net/unix`. That also stops another user from
binding the name first. A socket beside the state file would need a writable directory and a short path, and leaves files behind.

## A snapshot that is used once

The keeper holds the snapshot, and gives it to every successor until one says that it is about to serve. That message needs no
reply, because a keeper reads all that one successor has sent before it accepts the next. A successor's own keeper runs from
before the adoption, since regions can move during it, but offers an inventory only from that same moment. SIGTERM then needed
nothing new: the node publishes the snapshot and exits without destructors.

A review found a gap: a start that skipped a stalled keeper served as a new incarnation, which proves the old one dead, and the old
snapshot could still be used afterwards. The message now also goes to a keeper that has not answered. A process of release 0.2
finds no such keeper at all, so a snapshot is also refused if the state file names a later incarnation.

A keeper writes its inventory to a memory file as soon as it wakes. Listing rows reads their headers, which an aborted
successor may have freed.

## The pause

Rows share regions with chunks under 128 KiB, so building the index moved all of those chunks: 3 s for a full node of
compressed tables.

| option | problem |
| --- | --- |
| An arena for rows. | Rows no longer fill the holes between small chunks, and the released layout would still pause. |
| Write each row to its final address, and leave the rest of its region absent. | A page fault and 4 KiB for each row. |
| Index read-only copies of the rows, and point to the originals once their regions have moved. | Chosen. Limited to 1/64 of the memory. |

On a machine with a load average of 15 to 35, a node with 26,370 rows and 1.6 GB of small chunks paused for 63 ms, and one with
301,762 rows and 3.5 GB for 514 ms. About 30% of the profile is the B-tree of holes, which each claimed extent updates. Sorting
the claims would save most of that, but would find overlaps only after the rows are indexed. It was not needed.

Name lookups were the other part of the pause, 15 s with one silent name server. The trial now passes its results on, and the
same test pauses for 9 to 15 ms.

## Core dumps

| option | problem |
| --- | --- |
| `MADV_DONTDUMP` on the arenas | Keys and values are also in the heap and the stacks. |
| An empty `coredump_filter` | The vector registers still hold the last bytes copied. |
| Never dumpable | `/proc/PID/smaps_rollup`, which `bench` reads, and profilers then need a capability. |
| Not dumpable from the fatal signal's handler on, and `RLIMIT_CORE` of 1 | Chosen. The handler logs a stack trace. |

Before Linux 5.16, starting a dump kills every process that shares the address space, even with a limit of 0. A process that is
not dumpable should not get that far. No such kernel was available to test it, and a fault that bypasses the handler, such as a
stack overflow, would still kill the keeper there.

## Compatibility

The first plan raised the handover format, which would have made a return to release 0.2 a restart without memory. The
inventory did not have to change, though. A trial of 0.2 writes no result, and the node then starts a keeper with the old name and
behavior. Six reloads of three nodes between the two releases, in both directions, kept all 1,500 objects.
