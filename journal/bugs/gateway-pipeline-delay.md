# An ordinary pipeline waited for a close (partly open)

**Found by:** an independent tester (a model), gateway.

**Symptom:** A local pipeline of a 20 KB `SET` and a `GET` took 205 ms instead of 3. With a client timeout of 0.18 s, none of 12
was stored. On a shared connection, each `SET` of 100 KB stalled all commands for 0.5 s.

**Cause:** The fix in [gateway-close-behind-slow-link.md](gateway-close-behind-slow-link.md) waited for more input after
any 16 KiB, including the write's own value, and even if the gateway had never blocked its peer.

**Fix:** After a complete request, the 200 ms apply only if a pipeline over 16 KiB began to arrive 50 ms earlier (`TCP_INFO` reveals
a pause of the gateway), or if over 16 KiB follow the write of a remote peer. A local peer gets 5 ms between packets, and 50 ms in all.

**Cost:** If a pipeline was delayed before it reached the gateway, and its packets then stop at the end of a request, the gateway
misses the close when the proxy is local or at most 16 KiB have followed the write. A write that the gateway takes 50 ms to reach still waits.

**Open:** A remote pipeline with over 16 KiB after its first write still waits 200 ms, or up to 700 ms while input keeps arriving. A
client with a shorter timeout gets nothing stored. Until the close arrives, such input is identical to that of a proxy on a slow link whose
client has closed. The earlier wait of 5 ms let 6 of 20 such pipelines override a later write, which is worse than the delay.

**Tests:** `test_complete_pipeline_does_not_wait_for_more_input`, whose case `remote-long` is an expected failure, and
`SocketStreamTest.ReadAheadWaitsAfterALocalPipelineThatArrivedDuringAPause`.
