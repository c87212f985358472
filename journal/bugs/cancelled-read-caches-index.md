# A cancelled range read cached an uninitialized block index

**Found by** an independent tester (a model), client.

**Symptom.** After an asynchronous range read of a compressed value was cancelled, every later range read of that version in
the process failed as corrupt.

**Cause.** A cancelled read skips all writes to its destinations, but still finishes. `ValueReadOperation` cached the index
before `GetOperation` checked for the cancellation.

**Fix.** It checks first. Revocation is permanent, so a read that skipped a write always sees it. The only other state that
outlives a read is a shared transfer, whose followers check the leader's guard and their own checksums.

**Cost.** One atomic load for each read.

**Test.** `CompressedReadTest.CancelledReadCachesNoIndex`.
