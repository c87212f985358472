# A remote pipeline is slow until its replies are read (open)

**Found by:** an independent tester (a model), clients.

**Symptom:** A remote client sent 2,000 short `SET`s and did not read. After about 300, 20 were stored per second.
Nothing is lost, and the rate recovers when the client reads. Release 0.3.0 stored all in about 1 s.
A client that reads once it has sent, as redis-py does, is not affected while its pipeline fits in the read-ahead memory: 5,000 `SET`s of
4 KB took 9.8 s, and 11.0 s from a local client, in one run on a loaded machine.

**Cause:** Each write waits for the acknowledgement of [its probe](gateway-close-behind-pipeline.md). Linux
acknowledges two short segments at once only when the application has read them. The first writes are fast because
tail loss probes force acknowledgements, until the sender's estimate of the round trip reaches the delay of 40 ms.

**Failed attempts:** On a bare pair of sockets, each of these still ended at 44 ms for each probe: three segments, the
rest of the previous reply in the first segment, `TCP_QUICKACK`, keepalive, thin-stream timeouts, and a `TCP_RTO_MIN_US` of 8 or
20 ms (the kernel refused 2 and 4 ms). A full segment would force an acknowledgement, but a reply has 5 bytes.

One probe for several writes needs all their versions before the first commit. A later command could then lose to another
client's write that ended before the earlier command took effect, which breaks the order of a connection's commands.
A quorum read of the key before each commit could detect that case, but was not built.
Without the probe, an acknowledged write can be lost, which is worse.

**Test:** `test_remote_pipeline_is_stored_before_its_replies_are_read`, an expected failure.
