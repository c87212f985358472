# Transport

**Problem.** The first transport (epoll, `sendmsg`, one thread, the system's congestion control) read
one 64 MiB object in 18.9 ms and 15.8 GB/s at saturation, about what memcached does. A bare striped
read reached about 5 ms and 36 GB/s on the same machine.

**Method.** `experiments/transport` has `transport_benchmark`, which runs the product's event loop with
checksums but no index or coding, and `io_strategy_benchmark`, which has no protocol at all. Constants
were varied in temporary builds. Unless marked "shared", figures are medians of three runs on an
otherwise idle 32-core AMD EPYC virtual machine, over loopback, with BBR as the system default.
"Shared" figures come from a faster machine that ran other jobs, so compare them only with each other.

| Workload | Flags |
| --- | --- |
| get | `--servers 16` (one client, 64 MiB in 10 chunks, 11 requests) |
| upload | `--servers 16 --upload --chunks 13 --fan-out 13 --object-size 83MiB` |
| saturation | `--clients 32 --object-size 16MiB` |
| small | `--clients 64 --object-size 64KiB --chunks 4` |

## Congestion control, zero copy and threads

| Congestion control | Send | Threads | Get, ms | Upload, ms | Saturation, GB/s (range) | Server CPU per get, ms |
| --- | --- | --- | --- | --- | --- | --- |
| BBR | copy | no | 18.9 | 24.3 | 15.8 (14.8 to 15.8) | 25.3 |
| CUBIC | copy | no | 16.0 | 15.6 | 16.6 (16.1 to 16.9) | 18.9 |
| CUBIC | zero copy | no | 16.6 | 11.9 | | 6.6 |
| CUBIC | copy | yes | 6.7 | 7.2 | | 27.8 |
| BBR | zero copy | yes | 8.6 | 10.4 | 27.1 (25.4 to 27.6) | 25.1 |
| **CUBIC** | **zero copy** | **yes** | **5.3** | **5.2** | **34.6** (33.2 to 35.5) | 7.7 |

Threads were enabled in all saturation runs, where few cores are idle for them.

- Zero copy doubles throughput, and does nothing for one get on one thread, which is bound by the
  client's copy. It also wins for 256 KiB chunks (23.7 against 14.3 GB/s with 64 clients), and makes no
  difference for 16 KiB chunks, so the threshold is 64 KiB. On the client it shortens an upload by 28%.
- Threads give one get its factor of three, for 1.7 times the client CPU. They therefore run only
  while the machine has idle cores; on an oversubscribed one a 64 MiB get takes about 22 ms (shared).
  Using them from 128 KiB instead of 512 KiB shortened a real 4 MiB get from 1.10 to 0.93 ms and left
  1 MiB unchanged, for twice the client CPU. Rejected.
- Congestion control is 1.28x of the throughput and 1.6x of the latency. BBR paces with a timer, which
  costs more than a zero-copy send itself. Reno matched CUBIC (shared: 46.5 against 48.4 GB/s), and
  Linux allows it to every process, so it is the second choice. A default other than BBR is kept.

**Rounds instead of handing off sockets.** Giving a socket to another thread would make every
cancellation a synchronization problem. Instead the loop runs a fork-join round over the connections
that are inside a large payload, and runs callbacks only between rounds. A round costs a barrier: rounds
of 0.2, 0.5, 1 and 5 ms gave gets of 6.3, 5.6, 5.2 and 6.3 ms (shared). Threads that spin for 0, 50 and
200 us between rounds gave 6.2, 5.6 and 4.5 ms, where the bare probe took 4.6. The choices are 1 ms and
200 us.

**Safety of zero copy.** On loopback the receive queue holds references to the sender's pages, so the
TCP acknowledgement does not free them. The receiver therefore acknowledges consumption, in the same
write as its next message. A chunk that is freed before that gets new pages. `zero_copy_test.cc` pauses
a reader, discards and overwrites the pages, and checks that the reader gets the old bytes. A client
cannot replace its caller's pages, so it resets the connection when it cancels an upload that TCP has
not delivered.

## Staged receive

With zero copy, the kernel's copy into the result was 42% of all CPU time at saturation. Receiving into
a 256 KiB buffer, verifying there, and writing the result with non-temporal stores (`--staged`) raised
throughput from 34.6 to **42.2 GB/s** (41.9 to 42.9), and cut the client's CPU time by 20%.

The gain depends on the machine. On the shared machine, with about 20 cores busy elsewhere, it cost 4% more
client CPU, and 13% more with a 128 KiB buffer. The likely reason is that the second copy pays only
when memory bandwidth is the limit. Through the real client on that machine, it cut client CPU by 3%,
changed read throughput from 25.7 to 28.2 GB/s and the 8:1 mix from 22.1 to 20.7, and left one get and
one set within 4%.

That explanation was at best incomplete. On an AMD family 25 machine, one thread needed 38 ms for a
54 MB get, and switching staging off made large gets faster. The buffer came from `malloc`, so it
started 16 bytes into a page, while the sender's chunks start on a page. Real client, 32 nodes:

| Staging buffer | Reads at saturation, GB/s | Get p99 at half load, ms | CPU s/GB at half load |
| --- | --- | --- | --- |
| None | 25.3 | 27.5 | 0.93 |
| At page offset 16 | 26.8 | 38.5 | 1.14 |
| **At page offset 0** | **29.5** | **26.5** | 0.95 |
| At page offset 2,048 | 29.8 | 26.3 | 0.92 |
| The same, 128 KiB | 29.7 | 25.1 | 0.93 |
| The same, AVX2 stores | 29.5 | 25.0 | 0.92 |
| The same, for chunks from 256 KiB | 30.8 | 26.3 | 0.94 |

On family 26 none of these mattered (36.8 to 37.9 GB/s), which is why profiles there did not show it.
The other rows stage chunks from 1 MiB. The lower threshold raised the median get by 8%, and would
include 1 MiB objects, so the product stages chunks from 512 KiB.

## Idle threads within a round

A timeline of the client's system calls showed two gaps. In a get, the first round started with the
five chunks whose headers had arrived, and the other five waited for a whole millisecond. In a set, a
thread that met a full socket left the round and fell asleep, while one other thread kept the round
going. One 64 MiB call at a time, medians of five (shared):

| Variant | Get, ms | Set, ms |
| --- | --- | --- |
| Before | 5.47 | 11.6 |
| A round lasts no longer than the newest payload is old | 4.59 | 11.3 |
| A blocked thread polls its socket while another thread works | 5.39 | 9.07 |
| **Both** | 4.66 | 8.27 |
| Both, and the threads wake each other in a tree | 4.73 | 8.86 |
| The same, spinning for 1 ms between rounds | 4.54 | 8.58 |

The two middle rows include the tree, which was removed for lack of a gain. The longer spin cost 16
to 23% more CPU.

`SPLICE_F_MORE` on all but a payload's last splice avoids a short segment for each 512 KiB: 46.4
against 44.0 GB/s (shared, medians of six, with overlapping ranges).

## What did not help

| Candidate | Result | Reference |
| --- | --- | --- |
| Frames of 256 KiB instead of 1 MiB | 33.3 GB/s | 34.6 |
| Frames of 4 MiB with a 1 MiB pipe, real client | get 6.0 ms | 6.0 |
| `SO_RCVBUF` of 4 MiB instead of autotuning | 34.2 GB/s | 34.6 |
| `TCP_NOTSENT_LOWAT` of 1 MiB | 34.3 GB/s | 34.6 |
| `TCP_NOTSENT_LOWAT` of 128 KiB (shared) | server CPU per get 13.6 ms | 8.4 |
| Reads of 256 KiB instead of 512 KiB, real client | 24.3 GB/s | 23.6 |
| Polling for 100 us before sleeping, real client | 1 MiB get 0.44 ms (0.44 to 0.48) | 0.48 (0.45 to 0.50) |
| Limiting incast with `SO_RCVBUF` of 256 KiB, real client (shared) | 37.8 GB/s | 37.2 |
| Asking 10 members instead of 12, real client (shared) | 37.8 GB/s | 37.2 |
| `SCHED_BATCH` for the nodes, real client (shared, two runs) | 35.4 GB/s | 35.8 |
| 16 idle pipes instead of 2, real client | 64 MiB set 11.3 ms | 10.4 |

Reading the end of a frame and the next header with one system call gave no measurable gain either
(shared: 42.8 against 46.3 GB/s, with overlapping ranges). It stays because a transfer thread needs the
next header without the loop's shared buffer.

### io_uring and polling on the client

| `--strategy` | One 1 MiB read, us | Small, GB/s | Saturation, GB/s |
| --- | --- | --- | --- |
| `epoll` | 267 | 3.23 | 34.5 |
| `busy-poll` | 262 | 2.86 | 36.6 |
| `io_uring` | 260 | 3.23 | 36.5 |
| `io_uring-single-issuer` | 265 | 3.79 | 35.2 |

Only the single-issuer mode gains clearly, by 17% for small objects. It binds a ring to one thread,
while a client's loops move between the caller's threads. Part of the gain also comes from waking once
for all replies, which hedging cannot do. io_uring on the server was not measured.

The guess that system calls dominate small calls was wrong. A node makes one receive, one send and at
most one wait for a request (two waits with injected delay). In a profile of the scaled workload
(shared), 61% of the time was in the kernel, mostly TCP and wakeups, and no function of the product
exceeded 1.1%. Only fewer messages reduce it.

## Failure handling

- **Stalls are counted in checks, not in time.** A process that resumes from a pause, or a client loop
  that was idle for hours, would otherwise close every connection.
- **A request is resent on a new connection** if a reused one was closed. Testing the socket before
  each call costs a system call and still misses a rebooted peer. The price is that every handler must
  be idempotent.
- **Half-open connections** end by `TCP_USER_TIMEOUT` and a probe frame each second while a reply is
  expected. After loopback was down for 70 s in a network namespace, a busy client's gets succeeded
  again after 0.86 s, and an idle client's first get took 6 ms.

- **Shared connections ended the reset on cancellation**, which would fail unrelated calls. Clients now
  send by reference only to loopback addresses.
- **`MSG_MORE` could delay a payload's tail.** It was set whenever another payload was queued, and that
  one could be cancelled before the next write. On a bare socket pair the held bytes arrived after
  208 ms, also when a frame arrived in the other direction. The last write of a flush now omits the flag.

## Fuzzing

Under ASan and UBSan, `connection_fuzzer` ran 685,292 inputs in 12.0 CPU-minutes, and `message_fuzzer`
6,018 cluster runs in 11.9, with no finding. Sanitized cluster runs are slow, so random inputs also ran
without sanitizers. The first 4,000 found one abort, in the controller, when a known incarnation was
reported with another address. After the fix, 40,000 found none.
