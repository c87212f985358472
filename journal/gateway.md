# Gateway: threads and large replies

## Problem

A 64 MiB get through the gateway should be no slower than from Valkey, although the gateway must
first fetch the value.

## Threads

Each connection has a thread that makes blocking client calls. An event loop would serve more idle
connections, but would need a second, asynchronous use of the client, and one 64 MiB copy would delay
its other connections. It was not built.

Blocking writes have one trap. redis-py sends a whole pipeline before it reads, so both ends can block
in `send`. The gateway queues input while its output is blocked.

## Sending a reply

Medians of 25 alternating 64 MiB gets, in milliseconds. The 32-core machine had a load average of 100,
so the fetch alone took 32 ms, and CPU time is the more reliable column.

| server | raw socket: elapsed | its CPU time | redis-py: elapsed | its CPU time |
| --- | --- | --- | --- | --- |
| Valkey 9 | 66 | 31 | 218 | 195 |
| gateway, `sendmsg` | 72 | 24 | 214 | 167 |
| gateway, `vmsplice` | 56 | 16 | 216 | 164 |

Both gateway rows replace BBR with another congestion control, and Valkey's does not, so only the last
two rows differ in the send alone. `vmsplice` helps a fast client, and makes no measurable difference
to redis-py. A first comparison, by elapsed time alone, showed it losing (120 against 110 ms), with
single gets ranging from 55 to 480 ms.

The kernel reads the pages until the peer has consumed them, and RESP has no acknowledgement. The
gateway therefore discards the pages with `MADV_DONTNEED` after the send. Without that call,
`test_paused_reader_is_unaffected_by_reuse_of_its_buffer` fails.

Discarding the pages made the next fetch wait for new ones, so the gateway was only about equal to
Valkey on a loaded machine. It now replaces each 2 MiB page right after sending it, while it would
otherwise wait for the peer. These are the medians of three rounds of 21 alternating raw-socket gets,
with the time until the first byte in parentheses:

| server | busy machine | quieter machine |
| --- | --- | --- |
| Valkey 9 | 39.2 (0.4) | 28.3 (0.3) |
| gateway, `sendmsg` from a reused buffer | 33.7 (6.9) | 21.6 (4.3) |
| gateway, `vmsplice`, new pages during the next fetch | 30.8 (10.3) | 18.9 (5.5) |
| gateway, `vmsplice`, new pages during the send | 27.2 (7.1) | 17.5 (4.3) |

On an AMD family 25 machine the same get took 48 and 60 ms in two runs. The value started on a page,
and the client's buffer a few bytes into one, which is the slow case of the kernel's copy
([transport.md](transport.md#staged-receive)). With the value 2 KiB into its page, it took 21 ms.

Sending the first bytes before the fetch ends would hide the fetch from a slow client. It was not
built: a get that restarts on a newer version could then only close the connection.

## Measuring

redis-benchmark reported 2 ms for a 64 MiB get from Valkey, because its latency ends at the first byte
of the reply. The comparison uses a raw socket instead.

## Sharing the memory limit

Eight pipelines of 24 GET and SET pairs of 16 MiB deadlocked: each had queued a part of its input, the
budget was full, and none could free anything before all of its input had arrived. 32 readers of
64 MiB at 1 MB/s held the whole default budget for a minute.

| option | result |
| --- | --- |
| Spill pipelines to a temporary file | Not built: values would reach the disk. |
| Two pipeline slots of a quarter of the budget each | Chosen. The eight pipelines finish in 0.8 to 3.1 s. |
| Stream every reply in ranges of one version | Not built: every overwrite could close a reader's connection. |
| Stream only a reply that is slow while others wait for memory | Chosen. |

The queue holds parsed requests instead of bytes. That saves a copy, and lets the gateway count the
commands beyond the limit and answer each with an error. Closing the connection hid the cause, because
the client was still sending.

Queueing starts only with 32 KiB of unread input. Otherwise two slow readers with short pipelines,
which cannot deadlock, would hold both slots.
