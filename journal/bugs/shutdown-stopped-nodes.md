# A shutdown left the objects of stopped nodes

**Found by:** an independent tester (a model), reload.

**Symptom:** After four of seven nodes had stopped by SIGTERM, `shutdown` exited with 0, and a restart brought
the objects back.

**Cause:** A refused connection counted as a stopped node, although its memory keeper may run.

**Fix:** Nothing reaches a keeper from another host, so the command exits with 3 and names each such node that
may hold chunks and is not `dead`.

**Cost:** A repeated `shutdown` also exits with 3.

**Test:** `test_node_that_may_have_kept_its_memory_is_named`.
