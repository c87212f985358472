# A restart with another `--advertise` dropped the chunks (partly open)

- **Found by:** independent tester (a model), membership.
- **Symptom:** A restart of 5 of 20 nodes lost 76 of 200 objects.
- **Cause:** The node and the controller recognized a predecessor only by its address.
- **Fix:** The inventory ends with the incarnations that have had the memory. A node with inherited chunks reports them. That proves their death, and gives it their slots or their role as chunk sources.
- **Rejected:** The state file also lists the incarnations, but its default name contains the advertised address, and a copied file proves no death.
- **Cost:** An appended field in `SelfReport`, and a trailer in the inventory that older releases ignore.
- **Release 0.3.0** writes no trailer, so a tester lost 226 of 300 objects by upgrading 5 of 16 nodes at new addresses. After SIGTERM its snapshot names the incarnation, which the node now reports.
- **Open, with no attempt:** There is no snapshot after a crash of 0.3.0, or at any restart of 0.2.0. Upgrade before changing the address.
- **Test:** `StopSafetyTest.RestartsAtNewAddressesKeepTheChunks`; the mutation `successor-only-at-same-address`. `test_upgrade_at_another_address_keeps_the_chunks` is expected to fail in the open cases.
