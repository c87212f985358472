# Small SETs starved a large one

**Found by:** an independent tester (a model), gateway.

**Symptom:** A 64 MiB `SET` got `OOM` after 30 s beside 24 clients that set 2 MiB.

**Cause:** Whichever waiter fitted got the freed memory.

**Fix:** Waiters are ordered. Strict order was rejected, since one slow upload would then stop every command
behind a large waiter: a later allocation may use what the waiter leaves free. An account that already holds
memory passes, because the waiter may need that memory.

**Cost:** Small commands have less memory while a large one waits.

**Test:** `BufferBudgetTest.LaterAllocationsUseOnlyTheMemoryThatAWaiterLeaves`.
