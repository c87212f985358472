# A writer's clock that is ahead hides a reset (open)

- **Found by:** review of the documents.
- **Symptom:** A writer whose clock is an hour ahead continues after a reset has destroyed its files. Readers get only the later files.
- **Cause:** A file counts as possibly lost if its time, from the writer's clock, precedes the failure, from a node's clock.
- **Why it is open:** No fix was attempted. [Versions cannot replace the clocks](bug-false-data-lost-error.md), and without the comparison every
  dataset would raise after one reset. Taking each file's time from the nodes needs a change of the protocol, and still compares the clocks of two nodes.
- **Test:** `test_append_after_a_restart_raises_if_the_clock_of_the_writer_is_ahead`, expected to fail. It passes without the offset.
