# A write abandoned behind a proxy overrode a later write

**Found by:** an independent tester (a model), gateway.

**Symptom:** Behind HAProxy or socat, a short `SET` whose client had timed out replaced that client's next
value.

**Cause:** A proxy forwards a close as a half-close, and acknowledges the probe by itself.

**Fix:** The end of the input refuses every write that has not committed. If the receive buffer is half full,
the gateway first reads ahead, because a proxy forwards the close only after the pending requests. That part
is bounded by 32 MiB and 0.5 s, and is no proof: RESP has no acknowledgement from end to end.

**Cost:** Senders that close their sending side before the reply, such as `nc -N`, get `REFUSED`. Long
pipelines are copied once more.

**Test:** `test_half_close_refuses_the_write_but_not_reads`, which replaces the test of the opposite behavior,
and `test_half_close_behind_unsent_requests_refuses_the_write`.
