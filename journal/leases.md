# Leases for get_or_compute

## Problem

One of thousands of callers must run a 10-minute computation, and its result must not undo a set or
delete made meanwhile. The second half is a safety property, so it cannot rest on a lease's expiry.

## Detecting other writes

These options were compared by reasoning. Only the last was built.

| option | outcome |
| --- | --- |
| Reserve the version before computing | Safe, but a checkpoint fences that version long before the computation ends. Holding back the fence keeps every tombstone of the group for as long as any computation runs |
| Members grant a lease, any write invalidates it, and the final set needs a quorum of valid grants | **Unsafe**, see below |
| The same, and later grants count after a renewal has shown that no write occurred | Unsafe: a delete reserves on 6 late members before their grants and on 4 others after the renewal. 12 members then report a valid lease |
| Only grants that reached the holder before the computation count (witnesses) | Chosen. A lease cannot gain witnesses, so it survives the loss of 6 members and no more. `bug-lease-lost-by-membership-change.md` later added inheritance |

The counterexample to the first design: 10 of 16 members grant, and the requests to the other 6 are
delayed. A delete completes on 4 of the former and the latter 6. The delayed requests then arrive,
and 12 members have a grant with no write after it. A renewal that recreates an expired grant has the
same effect, which is why the holder echoes a grant id.

Removing the witness rule fails 3 of the 12 scripted tests. Removing the two membership rules fails 2
others: members that left and returned, and a quorum that shrank from 10 to 4.

## Electing one candidate

Time until a lease is held, in the simulated network (0.1 to 0.4 ms each way, one seed), with all
candidates starting together:

| candidates | first request wins, random backoff | lower lease id replaces a higher one |
| --- | --- | --- |
| 100 | 9 ms, 204 failed rounds | 2 ms, 99 |
| 1,000 | 154 ms, 6,194 | 2 ms, 999 |
| 3,000 | 389 ms, 22,472 | 2 ms, 2,999 |

The guess that backoff alone would never finish with 3,000 candidates was wrong. The order stays: it
is one comparison, and it needs a seventh of the rounds.

## Waiting

A waiter polls one member. A request that the member holds open would wake waiters sooner than the
present 0.5 s, but needs state on the node for each of them, and 0.5 s is nothing beside 10 minutes.

The first sketch waited inside one operation. An operation occupies a session, and a process with
1,024 descriptors has 32, so 32 waiting threads would have starved their own holder's renewals.
Waiters now sleep between short operations. 300 threads under that limit computed a 13 s value once.

## A result that cannot be stored

After a plain release, each waiter took over in turn, so the last of n waited n computations.

| option | outcome |
| --- | --- |
| Store a marker value under the key | Rejected: a plain get would return it, and a cache that refuses sets refuses the marker |
| A waiter stops waiting at the second holder | Rejected: it cannot tell this case from a dead holder, after which only one may compute |
| The release carries a flag, which members report until the next grant | Rejected: the first waiter's grant would hide it from the others |
| Members report the age of the last flagged release, across later grants | Chosen. Later callers still elect one holder, which may be able to store its result |

A set is also refused when the lease was lost to a delete or to a change of members. That must not
start thousands of computations, so the holder renews once more and sets the flag only if it still
has the lease.

## Bugs

- A delete only invalidated the grants, so callers waited for a result that was certain to be
  refused. A commit now erases the grant, and a renewal never creates one.
- A replaced holder's refused set invalidated its successor's lease, so both results were lost. A
  scripted test found it. Only a reservation without a lease id invalidates now.
- A prefix delete listed no key for a computation in progress, so the stale result appeared
  afterwards. The listing now invalidates the leases under the prefix.

## Asynchronous calls that end early

- A cancellation between the claim and the confirmation left grants of 10 s. The release is now a call
  of its own, so that `cancel()` does not block the event loop for a round trip.
- A weak dictionary from loops to completion queues kept every loop with a pending call, through a
  reference in C++ that the garbage collector cannot see. asyncio has no hook for `close()`. Polling
  `is_closed()` needs a thread, and replacing the method does not work for loops written in C. A closing
  loop drops its readers, so the reader's finalizer cancels the calls and releases the leases.
- Releasing the lease of a blocking computation at its caller's timeout let each later caller start
  another, and none stored a result. Shielding it in a task would lose the result when the loop ends, so
  the computing thread stores it.
- A thread for each computation would also keep hits fast, but would remove the limit that users set
  through the default executor. The conversions moved to their own executor instead.

## A stampede

`benchmarks/stampede.py` lets 100 processes miss one key on a local 16-node cluster. The computation
takes 2.1 s. Median (worst) of 5 rounds on a busy 32-core AMD EPYC virtual machine:

| first computation | computations | time to takeover | last waiter returns after the result |
| --- | --- | --- | --- |
| succeeds | 1 | | 0.27 (0.41) s |
| raises | 2 | 0.059 (0.19) s | 0.46 (0.47) s |
| is killed just after a renewal | 2 | 9.93 (9.96) s | 0.55 (0.56) s |
