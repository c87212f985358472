# Revoked connections stayed open and locked out others

**Found by:** an independent tester (a model), gateway.

**Symptom:** Idle connections with a removed token filled `--max-connections`, and could still take memory for
large requests.

**Cause:** A connection that had once authenticated counted as authenticated forever. Nodes and controllers
already closed such connections.

**Fix:** The limits for unauthenticated peers use the current role of the token, and the accept loop closes a
connection that has had none for 10 s.

**Cost:** None.

**Test:** `test_revoked_connection_is_closed` and `test_revoked_connections_count_as_unauthenticated`.
