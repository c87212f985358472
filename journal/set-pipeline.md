# Set pipeline

## Problem

32 concurrent sets of 64 MiB at 400 Mbit/s were unfinished after 150 s and 8.6 GB, where 2.8 GB suffice. Every set uploaded at once, so each looked stalled, used spares and restarted. A set also encoded its whole value before it sent a byte.

## Options

| option | assessment |
| --- | --- |
| Admit whole sets, and leave the rest to TCP | 64 processes still have 832 flows, whose minimum windows exceed a 2 MB buffer. Not built. |
| Admit whole chunks, one after another | Between two chunks no member has an upload in progress, so a checkpoint can fence a slow set. Not built. |
| Checksums in a trailer | Overlaps coding, but gives the sender no feedback. Not built. |
| Parts that carry their checksums and get a reply | The replies drive a window, and a part can leave as soon as it is encoded. Nodes keep partial chunks. Built. |

The first three were rejected by reasoning. Admission, the window and the overlap were built together, so only the overlap has a gain of its own below.

## Results

`bench --profile network --client-hosts 1 --nodes 16 --saturate --ratio 0:1`, with node links of 10 Gbit/s. No set failed or was refused. "Idle" rows are medians of three runs of 1.5 s on an idle 32-core machine. "Busy" rows are single runs of 4 to 10 s at a load average above 30.

| link | sets at once | sizes, MiB | machine | useful share of the link | wasted bytes |
| --- | --- | --- | --- | --- | --- |
| 10 Gbit/s | 1 | 64 | idle | 89% | 1.7% |
| 10 Gbit/s | 8 | 1 to 64 | idle | 92% | 1.9% |
| 10 Gbit/s | 8 | 1 to 64 | busy | 79% | 1.1% |
| 10 Gbit/s | 64 processes | 1 to 16 | busy | 91% | 2.8% |
| 1 Gbit/s | 1,000 | 1 to 2 | busy | 92% | 1.6% |
| 1 Gbit/s | 64 processes | 1 to 8 | busy | 93% | 2.0% |
| 1 Gbit/s, 30 ms | 8 | 1 to 16 | busy | 74% | 1.6% |
| 400 Mbit/s | 8 | 64 | busy | 95% | 0.5% |
| 50 Mbit/s, 30 ms | 64 processes | 1 | busy | 94% | 1.6% |

The last row is the worse of two runs of 25 s. The other rows predate this change: the window first started at four parts and never fell below two. 64 processes then offered 16 MB to a 2 MB buffer, three commits timed out, and 4.4% of the bytes were wasted. It now starts at one part.

At a load average above 70, the 400 Mbit/s row fell to 73%, and 33 sets, 32 at once, took 74 s without a failure. The shortfall at 1 Gbit/s and 30 ms was not investigated.

One 64 MiB set takes 76.9 ms at 10 Gbit/s, 1.43 times the value's own time. Parity and packet headers alone make that 1.36.

On loopback (32 nodes, idle machine, medians of three):

| one 64 MiB set | ms |
| --- | --- |
| Release 0.1.0 | 10.3 |
| Parts, encoded before the upload | 12.3 |
| Overlapped, 31 workers | 12.1 |
| **Overlapped, 15 workers** | **10.5** |
| One-copy memcached | 8.7 (8.5 to 15.0) |

The guess that the overlap would beat memcached on loopback was wrong: it only recovers what the new structure costs.
