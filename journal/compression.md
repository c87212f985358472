# Compression: block size, filters and codecs

## Problem

A 64 MiB get takes 54 ms on a 10 Gbit/s link from any cache, and users store tables that shrink
several times. Compression had to win on the link and in memory, and leave range reads cheap.

`experiments/compression` ran each design on one value of about 15 MB from each of eight tuning files
(`benchmarks/data_sets.py`). The held-out files were first used after all choices below. Ratios are for
a mix with equal bytes of each file, so the least compressible ones dominate. Speeds are for one core
of a machine with a load average of 26, and vary by about 30% between runs.

## Filters and codecs

Blocks have 128 KiB. "Best" encodes each block with every filter, so it is a bound, not a design.

| design | tuning | flights table | held-out | encode, decode (GB/s, tuning) |
| --- | --- | --- | --- | --- |
| LZ4 | 2.08 | 2.42 | 2.22 | 0.82, 3.1 |
| LZ4, best byte shuffle | 2.59 | 4.63 | 2.68 | |
| LZ4, best shuffle or delta | 2.64 | 5.84 | 2.78 | |
| **LZ4, filter from a sample** | 2.62 | 5.74 | 2.70 | 0.72, 3.5 |
| zstd 1 | 2.88 | 5.47 | 2.72 | 0.36, 1.05 |
| zstd, best byte shuffle | 3.30 | 7.46 | 3.11 | |
| zstd, best shuffle or delta | 3.36 | 8.50 | 3.34 | |
| **zstd, filter from a sample** | 3.32 | 8.37 | 3.27 | 0.30, 1.06 |
| c-blosc 1.21, LZ4, byte shuffle | 2.53 | 3.76 | 2.61 | 0.55, 2.3 |
| c-blosc, zstd, byte shuffle | 3.22 | 6.55 | 3.02 | 0.38, 1.1 |
| c-blosc, LZ4, bit shuffle | 2.12 | 4.91 | 2.03 | 0.67, 1.4 |
| c-blosc, zstd, bit shuffle | 2.43 | 6.28 | 2.24 | 0.31, 0.62 |

c-blosc got its element size from the same sample. It lost for lack of a delta filter, which turns
Arrow's string offsets and sorted times into constants. A shuffle takes little code,
so the product links LZ4 and zstd directly. A sample comes within 2% of the best filter, so column
types are not passed down from Python.

## Block size

| zstd, sampled | 32 KiB | 64 KiB | **128 KiB** | 256 KiB | 1 MiB |
| --- | --- | --- | --- | --- | --- |
| ratio | 3.23 | 3.28 | 3.32 | 3.38 | 3.36 |
| encode (GB/s) | 0.20 | 0.26 | 0.30 | 0.36 | 0.50 |

256 KiB is slightly better here. But a 1 MiB range would then read 1.25 times its bytes before checksum
alignment, and a 1 MiB value would use only four cores. Large blocks also mix the columns of small
tables: a 1.6 MB table shrank 6.6x at 32 KiB, 4.4x at 128 KiB and 3.4x at 1 MiB. The codec's buffers
now have a fixed size, so the two larger sizes need `compression_designs` of commit e781e1f.

## What failed

- **The element size from byte repetition at distances 2, 4 and 8** needs three trials instead of seven.
  It took small signed 64-bit numbers for 16-bit ones, which cost 15% on the flights table.
- **Unbiased samples** chose a shuffle for float images with few distinct values (2.38x instead of
  2.92x), because a 4 KiB sample underrates long-distance matches. Multiplying the unfiltered estimate by
  1, 0.8, 0.65 and 0.5 gave 3.22, 3.31, 3.27 and 3.26.
- **LZ4 first, and zstd only for planes where it saves 8% more** was the first `auto`. It chose zstd
  nearly everywhere: 3.19x against 3.22x, with the same decoding speed and a quarter slower encoding.
- **Compressing whatever shrinks by 10%** included random floats, at 0.85. A 64 MiB get then took 184 ms
  of CPU instead of 31, was no faster at 10 Gbit/s, and two columns needed 1.58 times their bytes instead
  of 1.30. `auto` now requires 20%.

## The default codec

An uncompressed set moves 0.96 GB/s of values over 10 Gbit/s, parity included. zstd matches that from
about four cores, and LZ4 from two. `auto` therefore uses zstd from four usable cores. Its better ratio
lasts as long as the value is cached, and each value is read about eight times.

## CPU cost

The goal was less CPU time for tables with the same stored format. Times are CPU seconds per GB on one
core of a machine with a load average of 20 to 32 and no cycle counters. Separate runs differed by 30%,
so all variants ran alternately in one process, and each block's time is its minimum of five runs. Each
variant's blocks were also decoded by the first and the last variant. Ratios omit a value's last,
partial block. Each row adds one change, for the three Arrow tables of each set, with zstd.

| change | tuning: ratio | encode | decode | held-out: ratio | encode | decode |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 8.35 | 1.45 | 0.520 | 11.35 | 1.59 | 0.569 |
| pooled contexts and buffers | 8.35 | 1.35 | 0.451 | 11.35 | 1.50 | 0.505 |
| shuffle and delta in one pass, in vector registers | 8.35 | 1.31 | 0.411 | 11.35 | 1.46 | 0.488 |
| a 512-byte sample selects the filters for the 4 KiB sample | 8.35 | 1.04 | 0.412 | 11.38 | 1.17 | 0.475 |
| LZ4 for planes that it shrinks 64 times | 8.32 | 1.01 | 0.383 | 11.31 | 1.19 | 0.469 |
| **a minimum match of 7 bytes in shuffled planes** | 8.35 | 0.99 | 0.373 | 11.29 | 1.18 | 0.463 |
| rejected: Huffman code without match search | 8.28 | 0.96 | 0.350 | 10.79 | 1.14 | 0.426 |

With LZ4, the held-out tables went from 0.79 to 0.66 for encoding and from 0.26 to 0.24 for decoding, at
the same ratio.

**Roofline.** A `memcpy` of such a value took 0.12. Reversing a filter in the cache takes 0.03 to 0.05,
or 0.11 to 0.12 with deltas, which took 1.2, 0.24 and 0.17 for 2, 4 and 8 bytes before. Most of the rest
is in libzstd, which decodes planes of strings or noisy numbers in 0.9 to 1.4. LZ4 decodes those planes
in half the time or less, but at up to twice the size.

**The pools** are arrays of atomic pointers. A context for each thread would be unbounded in a program
with hundreds of threads, and a mutex would need fork handlers. Slots hold only idle workspaces, so 8
suffice for 15 busy workers. In a program with a small heap, where glibc returns freed buffers to the
kernel after each block, pooling alone cut decoding from 0.75 to 0.42 (one run of each).

Rejected:

- **A Huffman code without match search** for planes whose sampled entropy is under 0.7 of their LZ4
  size. It cut both times by a third on the elevations, for 1.5% in size. But the held-out ontology table
  grew by 8%, and it needs an experimental zstd parameter. This is the one decision that used the
  held-out set.
- **Only the best filter of the 512-byte sample** cost 2.5% on the tuning tables.
- **Raw planes unless they shrink by an eighth** cost 1% in size for 3% in decoding time.

A page-aligned input buffer directly before the output buffer slowed LZ4 encoding of Parquet from 0.51 to
0.79, in `memcpy`: a raw plane's destination was 5 bytes after its source, modulo 4 KiB. Padding restored
0.51.

## Not built

- **Overlap of one value's compression with its own upload.** Chunks are contiguous parts of the stored
  bytes, so their size must be known first. An estimate with padding would cost memory for every value,
  and a restart for every underestimate. Compression overlaps other calls' uploads instead.
- **The index in the record.** It would save a range read's first round trip, but all 16 members would
  store 2 KiB for each 64 MiB value, and send it with every reply.
