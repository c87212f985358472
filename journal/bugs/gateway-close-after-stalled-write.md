# A proxy forwarded a close just after a stalled write (partly open)

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** Clients sent one `SET` of 1.5 to 3 MiB through HAProxy to a paused gateway, and closed. On a heavily loaded machine,
3 to 22 of 320 replaced a later acknowledged value.

**Cause:** The blocked proxy sent its FIN up to 46 ms after the request's last byte. The gateway [waited for a close](gateway-close-behind-proxy.md)
only if more input followed the write.

**Fix:** It also waits if over 16 KiB have arrived, and some of them stayed unread for 20 ms. The wait is as long as that stall, up to 200 ms.
The script then overrode none of 320, in one run.
The existing rule, an age of 50 ms, would have delayed every large `SET`.

**Failed attempt:** Waiting only after a stall of 200 ms. With shorter pauses, a second tester saw 12 of 800 values replaced.

**Open:** That script still replaced 1 of 960, at a load average above 100 on 32 cores. Until the close arrives, the connection equals that of a live client
which waits for its reply, so a proxy can be later than any wait.

**Cost:** A write of over 16 KiB that has waited, for example for memory, takes up to 200 ms longer. It keeps its memory meanwhile, which [slows a queue](gateway-queued-sets-get-oom.md) of such writes.
Each receive makes one more system call.

**Test:** `SocketStreamTest.ReadAheadWaitsAfterALongWriteThatArrivedDuringAPause`. `test_half_close_that_a_proxy_delays_refuses_the_write` is expected to fail.
