# A child hangs if it is forked during a first column read (fixed)

**Found by** the [independent check of zones and scale](../independent-check-0.4.0-zones-and-scale.md): one forked client never ended. With forks eight times as frequent, 2 of 554 processes hung, both in the import lock of `pyarrow_codec`.

A fork waits for the conversions of other threads, because they import modules. `plan_column_read` decodes a frame's labels, which imports `pyarrow_codec`, and it was not under that lock.
Release 0.3.1 has the same code.

Each step of the plan now takes the lock. It is released between steps, since the caller then waits for the network, and may resume on another thread.
`test_child_forked_during_the_import_for_a_column_read_can_read_columns` hangs without the fix.
