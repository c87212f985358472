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
301,762 rows and 3.5 GB for 514 ms.

The benchmark at 32 GB first timed out in its preload. It made one set at a time, and a third of its samples were in first page faults,
which this VM's host serves slowly. With 16 threads, the preload takes 75 s, or 206 s in a VM that has never used the memory (measured
with release 0.2).

Each claimed extent updated the B-tree of holes in random order, which was 40% of the pause. These options ran on three nodes with
201,708 rows and 3.2 GB each, at a load average of 15 to 30:

| option | pause in ms | result |
| --- | --- | --- |
| One B-tree of holes. | 466 to 589 | |
| Sort all claims at the end. | not built | It finds overlaps only after the rows are indexed. |
| A sorted vector of holes for each region, until the adoption ends. | 307 to 394 | Chosen. |
| That, and the keeper prefetches rows. | 349 to 370 | No gain. The samples moved to the prefetch instruction, probably for its page walk. |
| That, and each row's size in the spare bits of its pointer, so that listing a row does not read it. | 261 to 378 | About 12% did not justify tagged pointers. |

At 32 GB on an idle machine, the chosen option pauses for 318 to 411 ms, where release 0.2 takes 9.7 s.

Name lookups were the other part of the pause, 15 s with one silent name server. The trial now passes its results on, and the
same test pauses for 9 to 15 ms.

## Core dumps

| option | problem |
| --- | --- |
| `MADV_DONTDUMP` on the arenas | Keys and values are also in the heap and the stacks. |
| An empty `coredump_filter` | The vector registers still hold the last bytes copied. |
| Never dumpable | `/proc/PID/smaps_rollup`, which `bench` reads, and profilers then need a capability. |
| Not dumpable from the fatal signal's handler on, and `RLIMIT_CORE` of 1 | Chosen. The handler logs a stack trace. |

Before Linux 5.16, starting a dump kills every process that shares the address space, even with a limit of 0. `do_coredump` returns
before that for a process that is not dumpable. A stack overflow, or a fault in a thread that blocks signals, bypasses the handler, so on
those kernels a daemon is never dumpable. None was available, and the test only makes `uname` report one.

## SIGTERM of a process group

A keeper obeyed SIGTERM from the moment it woke. After a reload it is still in the node's process group, so a supervisor that stops the
group during the move ended it, and three nodes lost objects. It now obeys SIGTERM only while it waits and its node has exited.

## Compatibility

The first plan raised the handover format, which would have made a return to release 0.2 a restart without memory. The
inventory did not have to change, though. A trial of 0.2 writes no result, and the node then starts a keeper with the old name and
behavior. Six reloads of three nodes between the two releases, in both directions, kept all 1,500 objects.

The keeper of release 0.2 exits when its one successor disconnects, and that release passes its snapshot only to the program that it
executes. The upgrade to 0.3 was therefore the one reload that a failed successor could still empty.

| option | problem |
| --- | --- |
| Move all memory before anything else. | The pause becomes the whole move, and a kill during it loses the rest. |
| The new keeper holds a copy of the connection. | A crash leaves the stream in mid-reply, and the snapshot has no holder before that keeper starts. |
| A proxy process is the one successor, and serves the memory and the snapshot as a keeper does. | Chosen. One more copy of each byte, in this upgrade only. |

The proxy starts in the first step of the node. A program that fails even earlier leaves the chunks with the old keeper, but takes the
snapshot with it, and only release 0.2 itself could have prevented that. The upgrade steps therefore still take those nodes one at a time.
