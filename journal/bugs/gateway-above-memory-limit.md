# The gateway exceeded its memory limit

**Found by:** an independent tester (a model), gateway, as a lead.

**Symptom:** With m dead holders, four `GETRANGE`s of 4 KiB from a value of 160 MiB raised the peak resident size by 520 to
632 MiB at `--memory 64MiB`. `GET`s of degraded values exceeded the limit too.

**Cause:** The scratch memory of `StripeAssembler::AllocateRun` had no reservation and no bound. A range whose holder is dead or
late takes k+1 blocks for each of its own, and with exactly k chunks it reads the whole stripe. A get receives its parity there.

**Fix:** A range's scratch memory and compressed bytes come from a `ScratchAllocator`, whose limit is the range's reservation. Once
it has to decode, the transfer requests only as many rows at a time as fit. If fewer than two fit, or an allocation does not, the
read fails, and the gateway repeats it with a larger reservation. A `GET` reserves its parity.

| three dead holders, loaded machine | `--memory` | peak before | peak after |
| --- | --- | --- | --- |
| 32 ranges of 4 KiB from 24 MiB | 64 MiB | 252 MiB | 10 MiB |
| 32 ranges of 16 MiB from 24 MiB, compressed | 128 MiB | 330 MiB | 85 MiB |
| Six `GET`s of 64 MiB on 7 nodes, five runs | 456 MiB | 589 to 631 MiB | 410 MiB |

**Failed attempts:**

- Counting a block before it is mapped, and limiting the prefix that a lone get receives, did not lower the peak measurably.
- Reserving for decoding in advance [closed replies on a healthy cluster](gateway-ranges-close-slow-reply.md). A second
  budget for it could be full beside the first, and covered neither long ranges nor exactly k chunks.
- Always reserving all parity refused large values that fit. It now counts only while the `GET` stays within about two thirds of
  the value memory, and is [omitted if the `GET` would fail](gateway-parity-causes-oom.md).

**Cost:** A short range of a degraded value is read twice, and decodes about three rows for each round trip: the first row of the
table took 1.4 s instead of 0.6 s, in one run each. Near the limit, fewer `GET`s are fetched at once, also on a healthy cluster.

**Tests:** `test_ranges_of_a_degraded_value_stay_within_the_memory_limit`, `test_gets_of_degraded_values_stay_within_the_memory_limit`,
and the `*ScratchLimit*` tests of the client.

## A GET without room for its parity

**Symptom:** One `GET` of a degraded value of 128 MiB on 7 nodes peaked at 260 MiB with `--memory 190MiB`.

**Fix:** The gateway's client holds parity for at most 32 rows of a get at a time, and limits the first replies to the same 6 MiB. The peak was then
145 MiB in each of three runs. The row limit alone changed nothing, because on loopback the first replies carry whole chunks. Unlike a
`ScratchAllocator`, the limit never fails a read.

**Cost:** Medians of 15 `GET`s of 64 MiB, in three alternating runs on a loaded machine:

| holders | before, ms | after, ms |
| --- | --- | --- |
| healthy | 38, 32, 39 | 31, 30, 31 |
| three dead | 50, 40, 45 | 50, 52, 48 |

**Tests:** `test_get_of_the_largest_degraded_value_stays_within_the_memory_limit` and `RangeReadTest.GetDecodesOnlyItsParityRowsInEachRoundTrip`.

**A lead that did not repeat:** Beside two queued pipelines, degraded ranges of 1 to 40 MiB got no `OOM` at `--memory 218MiB`, nor those up to 3 MiB at 64 MiB.
There, ranges of 4 MiB got it on a healthy cluster too, also in release 0.3.0: they do not fit beside the queues.
