# Declared nodes that had stopped on 0.3.0 still formed a second quorum

- **Found by:** an independent tester (a model), operator's tools.
- **Symptom:** As in [resumption-after-declaration.md](resumption-after-declaration.md), if the nodes stopped on 0.3.0 and started on this release: 64 of 64 gets were stale.
- **Cause:** That release's keeper does not say how long the node has been down, and the default was a short outage.
- **Fix:** An unknown outage counts as long, except in a reload.
- **Cost:** After such a restart a node votes 3 s later. If all members of a group restart at once, it needs a controller.
- **Test:** `test_outage_of_unknown_length_needs_a_confirmation`.
