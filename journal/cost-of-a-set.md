# The cost of a set

## Problem

Against one-copy memcached, sets at saturation on loopback took 1.8 times the CPU for each byte, and the median set at 50% of a 10 Gbit/s link
took twice as long. The targets were 1.3 and 1.4. Both are missed. All figures here are from 8 reserved cores of a machine
whose other cores were saturated, so they share its memory bandwidth.

## CPU

`bench --profile full-size --nodes 16 --processes 8 --ratio 0:1 --logical-bytes 2GB`, in three alternating runs of 2 s:

| seconds for each GB | in all | client |
| --- | --- | --- |
| before | 1.38, 1.49, 1.45 | 0.79, 0.83, 0.82 |
| after | 1.32, 1.36, 1.28 | 0.69, 0.71, 0.68 |
| memcached | 0.43, 0.46, 0.51 | 0.21, 0.23, 0.25 |

| work before the change to the encoder | share of the samples | bytes for each byte of the value | memcached has it |
| --- | --- | --- | --- |
| the encoder's copy of its source | 9.5% | 1 | no |
| parity | 2.7% | 1 | no |
| checksums, on both sides | 4.2% | 2.6 | no |
| the copy into the socket, and its pages | 9.6% | 1 | yes |
| the copy out of the socket | 6.6% | 1.3 | 1 |
| the node's copy from its staging buffer | 3.8% | 1.3 | no |
| wakeups and context switches | 11.7% | | fewer |

Page faults took 0.6%, and compression sampling is not among the first 40 symbols. No symbol of the rest has more than 1.2%.

**Roofline.** Only moving bytes, a set costs memcached's two copies with 1.3 times the bytes on the node, which is 1.15 times its CPU. The best encoder below adds
0.11 s/GB, and the node's checksum about 0.03. Against 0.46 s/GB, that makes 1.45, without any message. So 1.3 needs the data chunks to be sent by
reference, as the parity is on loopback. That is not done, because a cancelled set must stop all reads of the caller's buffer.

The encoder copies its source, so that checksums and parity agree if the caller changes it. `std::ranges::copy` had become a loop of 16-byte moves, which waited for
memory at the start of each piece. In a loop of the same library calls, with 8 copies running:

| pieces | s/GB |
| --- | --- |
| 4 KiB, with that loop | 0.21 |
| 4 KiB, `memcpy`, a cache line between the copies | 0.19 |
| the same, with a prefetch of the same chunk's next piece and of the parity | 0.16 |
| **the same, with a prefetch of the next chunk's piece** | 0.13 |
| 16 KiB, `memcpy` | 0.15 |
| 64 KiB, `memcpy` | 0.11 |

The last needs 1 MiB for each thread that encodes, callers' threads included. The product uses pieces of 4 KiB less a cache line instead of a gap.

## Messages

An overwrite of 1 MiB still has 94 messages: 32 to reserve, 14 to upload, 32 to commit and 16 notices. The notices now share the packet of the connection's next
message, or leave after 200 ms. That applies only while the members' [credit](two-round-trips.md#when-to-send-at-once) covers the chunk, because they keep the previous one meanwhile. Its gain was not measured alone.
Reserving on 12 members instead of 16 would save 8 messages, but the replies of the others are how a set finds silent members and usable spares.

## Latency on a link

`bench --profile network --nodes 16 --client-hosts 1 --link-load 0.5 --ratio 3:1 --tls off`, single runs with only 79 sets:

| median of a set's time over its value's time on the link | |
| --- | --- |
| memcached | 1.34 |
| stripecache | 1.96, 2.07, 2.00 |
| a first batch of the encoder of 128 KiB for each chunk, instead of 1 MiB | 2.05 |
| while gets run, the uplink gets 7/8 of its queue instead of half | 1.90 |
| both | 1.91 |
| the uplink gets the downlink's whole window | 2.16; gets are 13% slower |

That is 1.5 times memcached's. Parity is 1.3 to 1.75 times the bytes, depending on k, and above 1.3 for most sets. Acknowledgements also wait in the downlink's queue, so half a window leaves the uplink
half idle while gets run. The 5% that 7/8 gains are within the noise of these runs, so it was not adopted. It is the next thing to measure on an idle machine.
