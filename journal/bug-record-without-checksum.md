# No checksum covers a record (open)

**Found by** a developer (a model), as the remainder of [an independent tester's find](bug-corrupt-record-copy.md). It takes a bit error in a node's
memory, or in a packet whose TCP checksum misses it.

**Symptoms**, each with a test in `CorruptRecordKnownIssueTest`:

- A get returns a wrong value if the corrupt copy is the only one of its version in the quorum, as during a commit. It also writes that copy back.
- A checkpoint spreads a copy whose version the error has raised. The members then free the chunks, and the object is lost.
- A corrupt copy stays until the key is written again. In the tester's script, such objects also stay degraded.
  A second tester (a model) then restarted the other 15 nodes without their memory, 5 s apart: 41 and 55 of 400 gets missed, and one in each
  run returned a wrong value. The test covers only the copy that stays. Untried: a member could adopt the record on which others agree.

From reading the code, and without a test: checkpoints, state transfers, verified write-backs and listings take one copy without a
comparison. No comparison covers the key or the time to live.

**Cause.** A member cannot tell that a record is corrupt, and a reader can tell only from a second copy.

**Attempts.** None, for lack of time. A reader cannot wait for a second copy, because a writer that dies during its commit may leave only one.
The fix is a checksum by the writer over the key, version, stripe and extension, which members verify before they store or send a record.
It could be appended to `RecordExtension`, but that changes a format, enlarges every row, and does not cover existing records.
