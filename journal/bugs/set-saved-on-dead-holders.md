# A set was saved although its chunks no longer existed

**Found by** an independent tester (a model), operator.

**Symptom.** A writer was paused for 8 s during a rolling restart without memory that waited for `status --wait` at each
step. Its sets then succeeded, replaced intact values, and were lost at once.

**Cause.** The writer kept every acknowledgement, on the assumption that a holder which leaves becomes a chunk source. A dead
one does not, and repair ignores uncommitted chunks.

**Fix.** Before the commit, every chunk's holder must be in the configuration, or the set starts again. A writer whose
reservation is a second old first repeats that round, since its configuration may be as old as its acknowledgements. A commit
that was already sent cannot be withdrawn, so it ends with an unknown outcome at a configuration with fewer than k holders.

**Limit.** A pause that begins between that check and the commit can still save a stripe that lacks up to m chunks. Repair
restores them at its next survey.

**Cost.** One more round trip for a set that takes over a second. A holder that is proven dead between its acknowledgement and
the commit costs a second upload.

**Tests.** `PausedWriterTest`; the mutation `commit-ignores-dead-holders`.
