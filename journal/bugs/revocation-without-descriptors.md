# A daemon without free descriptors kept a removed token

**Found by:** an independent tester (a model), gateway.

**Symptom:** With its descriptors used up by connections, a gateway accepted a removed token indefinitely.
Nodes and controllers share the code.

**Cause:** The token file could not be opened, which counted as an invalid file.

**Fix:** After `EMFILE`, a thread with its own descriptor table reads the file. A reserved descriptor was
rejected, because any other thread can take its number.

**Cost:** One short-lived thread for each file and second while no descriptor is free.

**Test:** `test_token_is_revoked_without_free_descriptors`.
