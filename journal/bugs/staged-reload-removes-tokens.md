# A staged reload locked out all clients

- **Found by:** an independent tester (a model), operator.
- **Symptom:** The new configuration had `read-token-file =` and `write-token-file =` without values. All 16 nodes reloaded, and every get raised `AuthenticationError`.
- **Cause:** An empty path means no tokens, and the command checks the cluster only with its admin token.
- **Fix:** The trial of a staged reload fails if a client role loses its token file.
- **Rejected:** Refusing empty values, which would stop configurations of 0.3.0 from starting, and would miss a deleted line.
- **Cost:** An appended field in `ReloadRequest`. A deliberate removal needs SIGHUP. A node that still runs 0.3.0 cannot refuse.
- **Test:** `test_removal_of_all_tokens_of_a_role_stops_the_reload`.
