# The gateway exceeds its memory limit (open)

**Found by:** an independent tester (a model), gateway, as a lead.

**Symptom:** With `--memory 128MiB`, 32 clients that mix `SET`, `GET`, `MGET` and `GETRANGE` of 1 to 24 MiB raised the
peak resident size to 115 to 143 MiB on a loaded machine. An idle gateway has 10 MiB.

**Cause:** An instrumented buffer pool held up to 111 MiB against its 80 MiB. The excess was the scratch memory of
`StripeAssembler::AllocateRun`: up to ten blocks of 4 MiB beside two replies of 24 MiB. A get reserves nothing for it.

**Failed attempts:** None of these lowered the peak measurably, so none was kept.

- Counting a block before it is mapped, and unmapping under the pool's lock.
- Reserving m chunks for each get. It also refused large values that fit today.
- Limiting the prefix that a lone get receives before it has its buffer.

Reserving the whole stored size for each get would bound it, but halves the largest value that a small gateway can
return. No test shows it, because it appears in only some runs.
