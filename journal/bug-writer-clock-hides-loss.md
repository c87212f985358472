# A writer's clock that is ahead hides a reset (open)

- **Found by:** review of the documents.
- **Symptom:** A writer whose clock is an hour ahead continues after a reset has destroyed its files. Readers get only the later files.
- **Cause:** A file counts as possibly lost if its time, from the writer's clock, precedes the failure, from a node's clock.
- **Failed attempt:** The writer counted every reset, whatever its time. The test passed, but a dataset that was written after a reset then raised
  if another process had deleted one of its files.
- **Not built:** [Versions cannot replace the clocks](bug-false-data-lost-error.md). Taking each file's time from the nodes needs a change of the protocol, and still compares the clocks of two nodes.
- **Test:** `test_append_after_a_restart_raises_if_the_clock_of_the_writer_is_ahead`, expected to fail. It passes without the offset.
