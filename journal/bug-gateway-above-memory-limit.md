# The gateway exceeds its memory limit (open)

**Found by:** an independent tester (a model), gateway, as a lead.

**Symptom:** With `--memory 128MiB`, 32 clients that mix `SET`, `GET`, `MGET` and `GETRANGE` of 1 to 24 MiB raised the
peak resident size to 115 to 143 MiB on a loaded machine. An idle gateway has 10 MiB. With a dead holder, concurrent
`GETRANGE`s of 1 MiB raised it by 268 to 297 MiB. With m dead holders, four of 4 KiB from a value of 160 MiB raised it by 520 to
632 MiB at `--memory 64MiB`.

**Cause:** An instrumented buffer pool held up to 111 MiB against its 80 MiB. The excess was the scratch memory of
`StripeAssembler::AllocateRun`: up to ten blocks of 4 MiB beside two replies of 24 MiB. A get reserves nothing for it.
A range whose holder is dead or late takes k+1 blocks for each of its own, and with exactly k chunks it reads the whole stripe.

**Partial fix:** A range reserves 16 blocks for each of its own, up to a quarter of a second budget as large as the value memory.
The ranges of 1 MiB then took 84 MiB. The cost is that fewer ranges are fetched at once. Both budgets can be full together: sharing one
[closed replies on a healthy cluster](bug-gateway-ranges-close-slow-reply.md). A longer range (one of 16 MiB took 200 MiB), a range with
exactly k chunks, and a whole get can still exceed the limit.

**Failed attempts:** None of these lowered the peak measurably, so none was kept.

- Counting a block before it is mapped, and unmapping under the pool's lock.
- Reserving m chunks for each get. It also refused large values that fit today.
- Limiting the prefix that a lone get receives before it has its buffer.

Reserving the whole stored size for each get would bound it, but halves the largest value that a small gateway can
return. A complete fix needs a limit on scratch memory in the client's scheduler, which has not been tried.

**Test:** `test_ranges_of_a_degraded_value_stay_within_the_memory_limit`. Its case with exactly k chunks is an expected failure.
