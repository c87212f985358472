# Coding chunks that are not in the cache

## Problem

With pauses and a kill on 32 nodes, a fifth of the gets decode. When no core was idle, decoding a 55 MB
value took 8.5 ms after 11 ms of receiving. `ec_encode_data` reads ten streams from memory, and ran at
half the speed of a sequential pass over the same bytes.

## Options

One thread, a 64 MiB value, k = 10, blocks of 64 KiB, ISA-L 2.30 with AVX-512. Medians of 15, in
milliseconds. The machine had other jobs during the first run, and fewer during the second.

| option | 1 chunk, run 1 | 3 chunks, run 1 | 1 chunk, run 2 | 3 chunks, run 2 |
| --- | --- | --- | --- | --- |
| one call for each block | 11.2 | 16.4 | 6.1 | 7.9 |
| a CRC pass first loads the block, as the encoder did | 7.9 | 9.3 | 4.5 | 5.5 |
| `ec_encode_data_update`, one source at a time | 6.3 | 11.1 | | |
| the same from the staging buffer, as if during the receive | 3.1 | 13.2 | | |
| prefetch, steps of 2,048 bytes | 10.5 | 13.0 | | |
| prefetch, steps of 128 bytes | 6.0 | 7.0 | 3.0 | 3.0 |
| **prefetch, steps of 192 bytes** | | | **2.8** | **2.9** |
| prefetch, steps of 64 bytes | | | 3.4 | 3.7 |
| lower bound: everything in the cache | 1.9 | 3.6 | | |

## Decision

Prefetch 512 bytes ahead in steps of 192. The guess that thousands of short library calls would cost
more than they save was wrong: only short steps overlap the memory latency with the arithmetic.

Decoding during the receive wins for one missing chunk, but loses for three. It would also need a lock
for each block, and a restart whenever a hedge changes the set of sources.
