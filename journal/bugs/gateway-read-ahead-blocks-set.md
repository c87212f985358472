# Reading ahead took the memory of a pipelined SET

**Found by:** an independent tester (a model), clients.

**Symptom:** With the recommended `--memory`, the second of two pipelined `SET`s of 200 MiB waited 30 s and got `OOM`.

**Cause:** Its own first bytes filled the read-ahead memory, a sixteenth of the budget. That share had been chosen without
the eighth by which a reused buffer may be too large, for which each allocation also waits.

**Fix:** An allocation that would not fit beside the read-ahead memory takes a buffer of the exact capacity, and does not
wait for that eighth. A smaller share was rejected, because it would hide more closes.

**Cost:** Values near the limit reuse fewer buffers.

**Test:** `BufferBudgetSizeTest.LargestSetFitsBesideTheInputThatWasReadAhead`.
