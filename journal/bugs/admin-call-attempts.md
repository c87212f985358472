# Commands missed a new leader, and a leader's late reply

**Found by:** an independent tester (a model), operator.

**Symptom:** `drain --wait` exited with 3 when the leader went silent, although the standby led after 6 s. With a failing
store and a silent node, `drain` said "no controller is available" although the drain was in effect.

**Cause:** Each attempt asked all controllers and waited 5 s. That was too long beside a silent one, because the standby
was asked only twice, and too short for a leader that waits 2.3 s for heartbeats and then 4 s for its store.

**Fix:** Each controller has its own attempts, which last up to 10 s and are repeated 100 ms after a transient error.
`declare-dead`, `init` and `upgrade finalize` share the code.

**Cost:** `--timeout` now ends an attempt in progress, which could run up to 5 s beyond it.

**Test:** `AdminClientTest`.
