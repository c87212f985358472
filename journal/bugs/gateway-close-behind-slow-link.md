# A proxied pipeline on a slow link overrode a later write

**Found by:** an independent tester (a model), clients.

**Symptom:** With socat behind a link of 20 Mbit/s, an abandoned pipeline of 10,000 short `SET`s replaced a later
acknowledged value in 6 of 20 attempts.

**Cause:** Reading ahead took a last byte `\n` as the end of the pipeline, and then waited only 5 ms for the next packet.

**Fix:** After more than 16 KiB of uninterrupted input, it waits 200 ms, whatever the last byte. Parsing for the end of
a request was rejected, because a packet can end there too.

**Cost:** The first write of such a pipeline takes up to 200 ms longer, unless it follows another write within 100 ms.
[gateway-pipeline-delay.md](gateway-pipeline-delay.md) narrows the wait.

**Test:** `SocketStreamTest.ReadAheadWaitsAfterALongPipelineThatEndsWithAWholeRequest`.
