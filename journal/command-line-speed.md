# Speed of the command line

## Problem

Of all interfaces and sizes, a 1 KiB `stripecache get` was furthest from the C++ client: 12 to 20 ms against 0.4 ms. `stripecache --version` took two thirds of that time.

All times are medians in milliseconds, from alternating runs against 16 local nodes. The 32-core virtual machine had other load, so only figures in one table or sentence are comparable.

## Process start

An empty C program, by the one shared library that it links (100 runs):

| library | time | page faults |
| --- | --- | --- |
| none | 2.7 | 50 |
| xxHash, CivetWeb or ISA-L | 2.8 to 3.2 | 57 to 64 |
| libstdc++, which the next four include | 5.0 | 107 |
| fmt | 5.1 | 112 |
| prometheus-cpp | 5.5 | 112 |
| spdlog | 6.4 | 126 |
| Abseil's strings | 6.9 | 143 |
| libcrypto | 6.2 | 177 |
| cpp-httplib, whose static initializer initializes OpenSSL | 12.9 | 364 |

Each row adds one change to the row above (200 runs; the empty program took 1.6 ms):

| change | get 1 KiB | set 1 KiB | page faults of the get |
| --- | --- | --- | --- |
| before | 15.6 | 17.4 | 891 |
| cpp-httplib in a module that only `controller --etcd` loads | 12.7 | 14.8 | 787 |
| Nettle's HMAC instead of libcrypto's | 11.4 | 13.4 | 671 |
| static Abseil and xxHash | 10.3 | 12.1 | 616 |
| declare only the needed subcommands; no huge page for a small input | 9.5 | 11.3 | 578 |

These runs had no token, so they do not include the first use of OpenSSL's HMAC.

| rejected option | reason |
| --- | --- |
| A second program for the daemons | It would remove only CivetWeb and prometheus-cpp in addition, under 1 ms, and a copy of one file could no longer start a cluster. |
| Static libstdc++ | It would save up to 1.8 ms, but Debian's fmt and spdlog are shared libraries that load it anyway. Header-only, they raised the compile time of two sample files from 1.9 to 8.4 s and from 12 to 23 s. |
| Static Abseil in the Python module and the C++ library too | The link fails, because Debian's archives are not compiled with `-fPIC`. |
| Huge pages for the heap, through `GLIBC_TUNABLES` | It saved 0.6 of 8.2 ms, but has to be set before the program starts. |

Threads were a wrong guess: a small call starts none.

Of the remaining 9.5 ms, 3.4 are those of an empty program with spdlog. Decoding the map's 1,024 groups takes 1 to 2 ms and 314 page faults, measured against a cluster of 16 groups; decoding each group on first use was not built. The rest includes opening and closing 13 connections.

## Large values

| 64 MiB case | option | time | decision |
| --- | --- | --- | --- |
| `get` piped to `cat` | `write` | 92 | |
| | `vmsplice` | 42 | Chosen. |
| `set` of a file in tmpfs; in ext4's cache | `mmap` with `MAP_POPULATE` | 35; 24 | Kept. |
| | populate on several threads | 35; 24 | No gain. |
| | no populate | 27; 19 | Rejected: an uncached file would be read in the middle of the uploads, while the nodes hold memory for them. |

Writing a file takes most of a `get --output`: 74 ms in tmpfs, where `cp` takes 59. A Python prototype timed the fetch and the write together, with a fetch alone at 10:

| option | tmpfs | ext4 | decision |
| --- | --- | --- | --- |
| `write` | 61 | 38 | Kept. |
| `fallocate`, then `write` | 69 | 31 | Rejected: it gains on one file system what it loses on the other. |
| receive into a mapping of the file | 62 | 83 | Slower. |
