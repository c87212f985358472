# Membership changes used up the timeout of a call on a slow link

**Found by** the simulator, seed 151, once early fences excused only fenced writes.

**Symptom.** Behind 182 kbit/s, a set was refused after 10 s although a quorum answered every request.

**Cause.** The link's queue took 3 s, and each of four changes cost the call a round trip that did not count as progress.

**Fix.** The first four newer epochs of a call restart its timeout.

**Failed attempt.** Counting them only in `QuorumCall` left uploads and gets to fail in the same seed.

**Cost.** In a group that changes but has no quorum, a call can take up to five timeouts.

**Test.** `SlowClientTest.NewerEpochRestartsTheTimeoutOfAWrite`.
