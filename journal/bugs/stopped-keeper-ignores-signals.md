# Signals did not end every wait for a stopped keeper

**Found by** an independent tester (a model), recovery. A node still ran 25 s after SIGTERM and SIGINT.

**Cause.** The wait looked only for blocked signals, but a node that serves has handlers that consume them. Before an upgrade from 0.2.0 is final, it also waited for its proxy without any check.

**Fix.** Both waits use `WaitForKeeper`, which also sees the signals that the event loop has not handled yet.

**Tests.** `test_signal_ends_the_wait_for_a_keeper_that_stops_while_memory_moves`, `test_signal_ends_the_wait_for_a_keeper_with_the_name_of_release_0_2`.
