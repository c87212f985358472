# A restart with another `--advertise` dropped the chunks

- **Found by:** independent tester (a model), membership.
- **Symptom:** A restart of 5 of 20 nodes lost 76 of 200 objects.
- **Cause:** The node and the controller recognized a predecessor only by its address.
- **Fix:** The inventory ends with the incarnations that have had the memory. A node with inherited chunks reports them. That proves their death, and gives it their slots or their role as chunk sources.
- **Rejected:** The state file also lists the incarnations, but its default name contains the advertised address, and a copied file proves no death.
- **Cost:** An appended field in `SelfReport`, and a trailer in the inventory that older releases ignore. A process of 0.3.0 writes no trailer, so upgrade before changing the address.
- **Test:** `StopSafetyTest.RestartsAtNewAddressesKeepTheChunks`; the mutation `heir-only-at-same-address`.
