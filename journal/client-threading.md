# Client threading

## Problem

A get fans out to 12 nodes and must use several cores for a 64 MiB value. The library also runs inside Python processes that fork, and in programs with 1,024 file descriptors.

## Options

| option | assessment |
| --- | --- |
| Background I/O threads that own all connections | Fewest connections, but two thread handoffs for each call, and a forked child inherits locked state. Not built. |
| One blocking thread for each chunk | A paused holder blocks a thread, and cancelling needs a closed connection. Not built. |
| The caller drives a pooled event loop | No handoff. A forked child leaks the pool and starts a new one. Connections grow with concurrent calls. Built. |

The first two were rejected by reasoning, not by measurement.

With the caller's thread alone, one 64 MiB get took 23.3 ms (the `baseline` commit), no better than memcached's 21.2 ms, because one core copies every byte. With transfer threads and zero-copy sends it took 5.9 ms in the same run. [transport.md](transport.md) separates those gains.

## Consequences

- Nothing reads the sockets between calls. A late reply is therefore seen by the next call, which is why suspicion ends on "any byte received" and needs no background probe.
- `GetCounters` first skipped the sessions that were running a call. The benchmark's first snapshot then missed the warm-up's bytes, and reported 25 to 46% extra bytes read. That was wrongly attributed to hedging until a run showed 87% extra bytes with 16 hedges in 674 gets.
