# A truncated reply read as a success (partly open)

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** At restarts of a gateway, 122 of 320 busy remote connections received `+O` and a clean end of file for a `SET` that was not stored.
A client that does not check for the line's end takes that as a status reply. Release 0.3.0 did not have this.

**Cause:** [The probe](gateway-close-behind-pipeline.md) is the start of the success reply, and precedes the commit. SIGTERM shut every socket down at once.

**Fix:** At SIGTERM, the gateway sends no new probe, and gives each write that has sent one 10 s to finish. While a reply is incomplete, the socket has
a linger time of 0, so a crash or a failed commit resets the connection.

**Open:** After a crash or a failed commit, PHP's `fgets` returns the bytes before the reset. With a mock server that did the same, `set` of Predis 1.1.10 returned an empty status and did not raise.

**Failed attempts:** Other probes, on a bare pair of sockets whose client had closed behind unsent bytes:

| probe | result |
| --- | --- |
| TCP keepalive | The connection stayed established for 6 s, with an interval of 1 s. Only data makes a closed socket send a reset. |
| An urgent byte | It detects the close. But a live client that had not yet read one found another between its replies. |
| An empty line before the reply | `redis-cli` fails with a protocol error. |

Without a probe, every client can lose an acknowledged write after a plain timeout, which is worse.

**Cost:** Two more system calls for each remote write. A stop can take 10 s.

**Tests:** `test_gateway_partial_replies.py`. Its `test_failed_commit_sends_no_status_reply_prefix` is expected to fail.
