# A reload discarded an acknowledged shutdown

**Found by:** an independent tester (a model), operator.

**Symptom:** `shutdown` just after SIGHUP printed "Stopped 7 nodes", and all kept serving.

**Cause:** A node exits 100 ms after its reply, and its reload could call exec in between.

**Fix:** A node that is exiting refuses to finish a reload. The command waits until each address refuses
connections, and repeats its request meanwhile, which also covers nodes of 0.3.0.

**Cost:** The command takes as long as the exits.

**Test:** `test_reload_does_not_discard_an_acknowledged_shutdown`.
