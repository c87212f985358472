# A wrong clock hides a reset

- **Found by:** review of the documents.
- **Symptom:** A writer whose clock was an hour ahead continued after a reset had destroyed its files. Readers got only the later files.
- **Cause:** A file counts as possibly lost if its time, from the writer's clock, precedes the failure, from a node's clock.
- **Fix for writers:** Each reply to a reservation has the member's wall time. A writer that is over 0.1 s ahead of their median subtracts the difference from
  `creation_time` and from the times of its own files. With real processes, the reader then raised.
- **Cost:** 8 bytes in each such reply. If most nodes' clocks are behind, so is `creation_time`.
- **Failed attempt:** The writer counted every reset, whatever its time. The test passed, but a dataset that was written after a reset then raised
  if another process had deleted one of its files.
- **Fix for nodes:** A reader takes the earliest date that a member reports, so one node whose clock was behind sufficed. Each heartbeat reply now has the
  controller's wall time, and a node dates a reset by the later of the two clocks. A controller whose clock is ahead makes datasets raise that were written
  within that difference after a reset.
- **Rejected:** The latest time that a process has ever read. Restarted nodes have none, and after one wrong step forward the controller would date every reset in the future.
- **Final fix:** That left the case in which the controller's clock and a node's are both behind. Records now have [a stamp from the map](../reset-order.md), and the clocks decide only for those of release 0.3.1.
- **Fix for readers:** A process that has only read knows no difference. With a clock that was ahead, its open Zarr array took the chunks that a reset had destroyed with
  their metadata for fill values. It now remembers the creation time of the metadata instead of the time of its read, at the cost of one `stat` for each access to metadata
  (`test_open_array_raises_after_a_restart_of_all_nodes`).
- **Test:** `test_append_after_a_restart_raises_if_the_clock_of_the_writer_is_ahead` and `LossListingTest.ValueOfAWriterWhoseClockIsAheadPrecedesALaterReset`.
  `ResetClockTest` covers the nodes.
