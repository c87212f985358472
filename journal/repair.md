# Who finds and rebuilds missing chunks

**Problem.** Nothing stores chunk locations, yet repair must find every missing chunk, rank stripes
across the cluster, and tell an operator exactly when the next node may be stopped. Checkpoints need
the same members and the same scans, and both must cost an idle node almost nothing.

All timings here come from a 32-core virtual machine that other jobs overloaded (load average 90 to
140), so they are upper bounds.

## Options

| option | outcome |
| --- | --- |
| The controller plans repairs | Not built. Repair would stop with the controller, whose work would grow with the object count. |
| Each member rebuilds the chunks of its own position, with no coordinator | Not built. It needs no messages to find work. But ranking, the degraded count, the lost-stripe rule and source release all need a view of the whole group, which would cost 16 requests per object. |
| One member surveys the group and rebuilds the chunks itself | Not built. Each chunk would cross the network once more, which doubles the bytes of a move. |
| **One member surveys, and the future holder reads** | Chosen. A survey costs 9 bytes per chunk, and growth moved 0.99 times the ideal share. |

Tasks are sent as notices and never acknowledged. Each round replaces a member's queue for the group,
so there is no retry state, and a coordinator can vanish at any time.

## The degraded count

The first interface published each coordinator's last survey in the node statistics. That is wrong
for up to 10 s after a kill, which is exactly when a script that waits for zero reads it, and the
groups of a dead coordinator have no figure at all. `status` now asks for fresh surveys of the groups
with an unreachable node or a new epoch.

## Checkpoint cost

A full exchange would send 750 records from each of 16 members in `scaled`, about 1 MB per group and
checkpoint. A floor proves that all members installed every value up to it, so only newer records and
tombstones are merged. In the unit test with 500 records, dropping one tombstone takes under 16 KB.

The first version compared a digest of each page, which every member computed by scanning it. I
assumed 30 ns per row. A profile at the record density of `scaled` showed 18% of node CPU in the row
scan, because each row is a cache miss. Members now compare the digest of the whole group, which the
store maintains incrementally, and scan only if it differs.

## Mistakes

- A value that had expired only on the driver was read as a tombstone but digested as a value. Members
  with a matching digest would have counted as holders of the tombstone. Found by reading the code.
- Releasing a source directly after a clean survey is unsafe. The coordinator may hold a crashed
  writer's v2, and so ignore v1, which is still current on a quorum and has a chunk on the source. A
  second checkpoint now follows the survey.
- Only receivers were rate-limited at first. The 82 groups of a draining node could have asked it for
  82 times the rate. They now share one limit.
- Rounds ran each second and checkpointed whenever a source existed: about 66 requests per group and
  second during a drain. They now run every 2 s with two checkpoints per release, about 20.
- The planner moved misplaced chunks before it rebuilt missing ones. In a group without spares, the
  simulator showed a stripe that stayed degraded behind a chain of moves until the next failure.
- The move budget was first left at zero, which moved one chunk per round. Its unit test caught it.
