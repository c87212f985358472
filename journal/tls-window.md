# The window with TLS

## Problem

At 80% of 10 Gbit/s on four hosts, the get p99 was [803 ms with TLS and 420 in plain text](measurements-0.4.0.md#80-of-10-gbits), for 3.7 and 2.5 CPU s/GB. The target is within 10%.
The limit could be one thread, the window, the scheduler or the CPU time in all.

## Profile and roofline

One host and 16 nodes with OpenSSL 3.0, on the loaded development machine (AMD family 26):

| share of the samples | nodes | clients |
| --- | --- | --- |
| libcrypto | 22% | 23% |
| the emulated link and TCP in softirqs | 37% | 20% |
| the copy into or out of the socket | 2.4% | 3.8% |
| `memmove`, as for a record that spans two reads | under 0.4% | 1.1% |
| `getsockopt` for the send buffer; `setsockopt` for the threshold | 0.2%; 0.1% | 0; 0.3% |

Two adjacent pages, presumably the cipher's loop, have 83% of libcrypto's samples. In a loop of the same `EVP` calls, records of 16 KiB ran at 2.65 GB/s, and one record of 256 KiB at 2.77. With OpenSSL 3.6 they ran at 11.7 and 14.0 (single runs).
So the record layer is within 5% of the cipher's roofline with 3.0, and no copy or system call is left that is worth 2%.

## Options

`stripecache bench --profile=network --client-hosts=4 --processes=64 --duration=5s --warm-up=1s --logical-bytes=1GB` ran on 32 cores of family 25, with each variant selected by an environment variable.
Cells have seeds 1, 2 and 3, with about 1,400 gets each, in ms. The machine's host was busy: a dash is a run with over 5 s of steal time, and a star one with 2 to 5 s. No get failed, missed or was wrong.

| variant | p50 | p99 | p99 up to 4 MiB | set p50 | CPU s/GB | dropped packets |
| --- | --- | --- | --- | --- | --- | --- |
| plain text | 13.9, 12.8, 11.7 | 414, 425, 514 | 19.7, 13.3, 14.2 | 39, 33, 36 | 2.8, 2.6, 2.4 | 249, 150, 176 |
| TLS | 13.6, 15.4*, 12.5 | 546, 988*, 637 | 18.1, 23.2*, 14.9 | 36, 45*, 36 | 3.8, 3.8*, 3.5 | 18, 15*, 36 |
| `memmove` instead of the cipher | 12.9*, -, 12.3 | 443*, -, 539 | 15.3*, -, 15.1 | 36*, -, 34 | 3.2*, -, 3.0 | 65*, -, 94 |
| an allowance of 1,536 KiB instead of 768 | 14.5, 18.1*, - | 428, 1,143*, - | 19.6, 22.8*, - | 44, 54*, - | 3.7, 4.1*, - | 383, 346*, - |
| that, and requests of 640 KiB | 13.9, 17.2, 16.1* | 445, 1,028, 1,284* | 17.5, 23.1, 21.9* | 42, 48, 51* | 3.7, 4.0, 4.0* | 187, 160, 171* |
| 3,072 KiB, and requests of 1 MiB | 15.9, 17.5, 15.3 | 433, 772, 639 | 18.6, 23.8, 19.4 | 45, 61, 41 | 3.7, 3.7, 3.5 | 833, 805, 1,008 |
| a receive threshold of at most 128 KiB | 13.4*, 14.2, 14.4* | 475*, 774, 849* | 15.8*, 15.5, 19.3* | 39*, 44, 43* | 3.9*, 3.7, 3.8* | 28*, 19, 38* |
| `MSG_MORE` between the sends of one write | 13.5, -, - | 560, -, - | 18.2, -, - | 37, -, - | 3.7, -, - | 15, -, - |
| that, with sends of 32 and then 64 KiB | -, 20.2*, 13.7 | -, 2,931*, 1,024 | -, 20.7*, 18.5 | -, 54*, 38 | -, 4.7*, 3.8 | -, 9*, 117 |
| no timer slack in clients | 13.5, 15.4*, - | 557, 1,016*, - | 15.0, 20.2*, - | 36, 40*, - | 3.7, 3.8*, - | 6, 4*, - |
| I/O threads start after 3 ms instead of 0.5 | -, 21.1*, - | -, 3,164*, - | -, 26.8*, - | -, 54*, - | -, 4.5*, - | -, 2*, - |

**Without the cipher, the p99 is within 7% of plain text,** although the copies and system calls remain. TLS also drops far fewer packets, so its queue in the switch is shorter: a request counts toward the window until it is decrypted.
A much larger window overflows the switch and raises the p50, so the choice was between small steps, which these runs cannot separate.

One saturated run on the loaded development machine therefore switched between variants every 200 ms, and counted the delivered payload of each period after its first 40 ms. All variants then have the same noise.
Cells have two runs, of 45 and 75 s, with standard errors of 0.010 and 0.006 for the share. The latencies are those of gets up to 4 MiB, about 440 and 1,290 for each cell.

| variant | share of the link | p50, ms | p99, ms |
| --- | --- | --- | --- |
| TLS | 0.729, 0.732 | 7.5, 7.1 | 22.1, 22.0 |
| a threshold of 128 KiB | 0.742, 0.741 | 7.2, 7.2 | 21.4, 20.8 |
| an allowance of 1,152 KiB | 0.740, 0.740 | 7.3, 6.9 | 22.2, 20.6 |
| **both** | **0.761, 0.756** | 7.4, 7.1 | 23.4, 24.5 |
| 1,536 KiB; with the threshold | 0.757; 0.757 | 8.1; 7.6 | 25.4; 27.4 |
| `MSG_MORE` | 0.720 | 7.4 | 22.5 |

With one host, every variant had 0.90 to 0.92. So no thread is the limit.

## Decision

With TLS, the allowance may reach 1,152 KiB, and the threshold is a quarter of the plain one, but at least 128 KiB. The quarter keeps the count of wakeups constant on faster links; that case was not measured.
Together they fill 3 to 4% more of a link whose hosts are short of cores, and raise the p99 of small gets there by 6 to 11%. Plain text is unchanged. The allowance follows the client's TLS mode, so it also applies when a client falls back to a cluster with `off`.

Five alternating open-loop pairs at 70% on the development machine, at a load near 100, settled nothing. The p99 was 2.6, 7.7, 5.7, 7.0 and 6.0 s before, and 4.6, 5.9, 5.8, 5.6 and 5.3 s after.

Six more rounds of that open loop at 80% on the 32-core machine had 20 to 165 s of steal time in each run, and four timed out before the new variant had finished. **So the gain in the open-loop p99 has no undisturbed measurement here.**

| the two complete rounds | p99 | p99 up to 4 MiB | steal time, s |
| --- | --- | --- | --- |
| plain text | 2,020, 1,024 | 68, 23 | 20, 20 |
| TLS, before | 6,534, 3,876 | 44, 33 | 68, 22 |
| TLS | 4,809, 2,712 | 38, 30 | 33, 21 |

## The limit

What remains is OpenSSL 3.0's AES-GCM on cores that four hosts, 32 nodes and their links share: 0.5 to 0.6 of the 1.0 s/GB that TLS adds. The rest is the copy that replaces the node's `splice`, with the socket's pages, and the cost for each message.
OpenSSL 3.6, as in the wheel, is [four times as fast with AVX-512](cpu-per-message.md#tls), which family 25 lacks. An own AES-GCM on that family's 256-bit VAES instructions was not built, since it would be a cipher that no library maintains.
