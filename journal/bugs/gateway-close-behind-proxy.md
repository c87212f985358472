# A write abandoned behind a proxy overrode a later write

**Found by:** an independent tester (a model), gateway.

**Symptom:** Behind HAProxy or socat, a short `SET` whose client had timed out replaced that client's next
value.

**Cause:** A proxy forwards a close as a half-close, and acknowledges the probe by itself.

**Fix:** The end of the input refuses every write that has not committed. If more requests follow, the gateway first
reads ahead, because a proxy forwards the close only after them. The first version did so only with a half-full receive
buffer and up to 32 MiB, and 8 of 24 pipelines through socat still overrode. Reading ahead is bounded by memory and
0.5 s, and is no proof: RESP has no acknowledgement from end to end. A close behind more input stays undetected,
as the expected failure in `test_gateway_abandoned_writes.py` shows.

**Why that stays:** A gateway that buffers b bytes gets the same b bytes from a live client's longer pipeline and from a proxy whose client has closed.
It sees more only after it has executed or refused a command. Executing can override a later write, and refusing fails
[live pipelines](gateway-shared-read-ahead.md).

**Cost:** Senders that close their sending side before the reply, such as `nc -N`, get `REFUSED`. Long
pipelines are copied once more.

**Test:** `test_half_close_refuses_the_write_but_not_reads`, which replaces the test of the opposite behavior,
and `test_half_close_behind_unsent_requests_refuses_the_write`.
