# A proxy forwarded a close just after a stalled write

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** Clients sent one `SET` of 1.5 to 3 MiB through HAProxy to a paused gateway, and closed. On a heavily loaded machine,
3 to 22 of 320 replaced a later acknowledged value.

**Cause:** The blocked proxy sent its FIN up to 46 ms after the request's last byte. The gateway [waited for a close](bug-gateway-close-behind-proxy.md)
only if more input followed the write.

**Fix:** It also waits if over 16 KiB have arrived, and some of them stayed unread for 200 ms. The script then overrode none of 320, in one run at a lower load.
The existing rule, an age of 50 ms, would have delayed every large `SET`.

**Cost:** A write of over 16 KiB that has waited 200 ms, for example for memory, takes up to 200 ms longer. It keeps its memory meanwhile, which [slows a queue](bug-gateway-queued-sets-get-oom.md) of such writes.
Each receive makes one more system call.

**Test:** `SocketStreamTest.ReadAheadWaitsAfterALongWriteThatArrivedDuringAPause`.
