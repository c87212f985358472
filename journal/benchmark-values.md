# Generating and checking benchmark values

## Problem

The benchmark must check every byte of every answer, on cores that it shares with the servers. A bare
striped read costs about 0.5 CPU-s/GB, so a check at 5 GB/s per core (0.2 CPU-s/GB) would take more
than a quarter of the machine. Objects of 1 to 64 MiB have left the L2 cache when the get returns,
so the floor is one pass at memory speed.

## Options

`experiments/value_checks`, one core, GiB per CPU second, median of 5. Other jobs were competing for
memory bandwidth, as the servers do in a real run.

| pass | 1 MiB | 64 MiB | also needs |
| --- | --- | --- | --- |
| generate: fill with a counter | 11.8 | 9.0 | a buffer for each writer |
| check: XXH3 (Debian's library, no run-time dispatch) | 3.3 | 3.3 | the same pass for each set |
| check: CRC-64 (ISA-L) | 36.7 | 14.9 | the same pass for each set |
| check: `memcmp` with a full copy | 34.4 | 6.6 | two streams from memory |
| check: `memcmp` with one 64 KiB period | 39.2 | 8.3 | nothing |

Comparing only 64 bytes of each 4 KiB misses a flipped bit, so it is not the default. As
`--sparse-check` it lowered CPU time at saturation from 0.71 to 0.59 s/GB for stripecache, and from
0.98 to 0.89 s/GB for memcached (2 rounds).

## Choice

A value is a window into one shared periodic sequence, followed by a 16-byte trailer with a random id
and a hash of key, size and id. The hash selects the window. A set passes the two parts to the client
and writes nothing. A check reads the trailer, and then compares the body with one cached period.

The first guess, that plain `memcmp` would run at memory speed, was wrong: CRC-64 beat it although it
computes more. A second experiment on 64 MiB, in GB per CPU second over 31 interleaved runs:

| kernel | median | best |
| --- | --- | --- |
| CRC-64 | 9.8 | 25.0 |
| `memcmp` for each period | 11.9 | 24.0 |
| AVX2 loop | 12.0 | 21.1 |
| AVX2 loop, 4 periods at once, prefetch | 14.7 | 27.3 |
| `memcmp` for each 512 bytes, prefetch 8 KiB ahead | **14.9** | 28.4 |

The last is as fast as any and needs no dispatch code of its own. It costs 0.04 to 0.07 CPU-s/GB on one
core, and 0.1 to 0.2 CPU-s/GB when all cores saturate the memory bus.

## Costs

- Every backend pays the same time per byte, which lowers the ratio of a fast backend to a slow one.
  The report therefore has `call` and `check` separately, and the roofline probe runs with and
  without the pass.
- All sets read the same 68 MiB, which is cached more often than a real application's values. This
  also applies to every backend.
- A chunk of another version goes unnoticed if both versions have the same phase: 1 in 65,521.

## Staleness

A table of current versions would need a lock in every call, shared between client processes. Each
call instead appends one 56-byte sample to shared memory, and the value ids are checked after the run.

## Incompressible values and files

A sequence with a period of 64 KiB is compressible, which would favor any backend that compresses. Each
repetition is now XORed with its own 64-bit mask. The check still reads only one cached period, with a
vector loop instead of `memcmp`; the speeds above were not measured again.

With `--value-directory`, the body is an unchanged file, checked by size and CRC-64, and the trailer
identifies the version. All versions of a key share the body, so such a run finds stale and corrupt
values, but can miss chunks of mixed versions.
