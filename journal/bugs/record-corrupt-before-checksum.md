# A bit error that precedes a record's checksum is not detected (open)

**Found by** a developer (a model), as the remainder of [the checksums of messages and rows](record-without-checksum.md).

**Trigger.** The error occurs in a process of release 0.3.0 or earlier, or on a connection with one. Or it hits a record that a process has decoded and not yet
stored or sent. A row's own checksum also misses one error in 65,536.

**Symptoms**, each with a test in `CorruptRecordKnownIssueTest`:

- A get returns a wrong value if the corrupt copy is the only one of its version in the quorum, as during a commit. It also writes that copy back.
- A checkpoint spreads a copy whose version the error has raised. The members then free the chunks, and the object is lost.
- A corrupt copy stays until the key is written again, and state transfers can spread it.

**Fixed: a row that waits for a reload or for a restart after SIGTERM.** The next process computed new checksums, which hid the error. A snapshot now ends with
each group's checksums, which release 0.3.0 ignores. At a mismatch, the next process keeps only the chunks and starts a new incarnation, as after a crash. This costs
under 40 bytes for each group, and no further pass over the rows. `HandoverMemoryErrorTest` shows it, and detects the mutation `handover-without-record-checksums`.

**Attempts.** None for the other triggers, for lack of time. An earlier release computes no checksum, so nothing can verify its only copy of a record. Between later ones, an
additional checksum by the writer would cover the short intervals too, for up to 20 bytes in each row.
