# A pipeline waited for its own reply buffer

**Found by:** an independent tester (a model), gateway.

**Symptom:** A pipeline of a large `MGET` and a large `SET` hung for 30 s and got `OOM`.

**Cause:** The thread waited for memory while it queued the `SET`, and only that thread could free the reply.

**Fix:** Every wait of a connection runs its release callbacks. Each connection has an account, so the budget
also fails a wait at once if the waiters hold all that they wait for.

**Cost:** Such a pipeline pauses for 1 s, and reads the rest of its reply again.

**Test:** `test_queued_set_gets_the_memory_of_its_own_pipelines_reply`, and `BufferBudgetTest`.
