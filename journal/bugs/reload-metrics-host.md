# A reload could not change the host of `--metrics-listen`

**Found by** an independent tester (a model), reloads. The trial failed with "Address already in use".

**Cause.** The trial bound the new address while the running node had the same port on an overlapping host.

**Fix.** If the running node is the only listener on that port, the trial binds the new host with port 0. With any other
listener it still binds the real port, so a conflict fails the trial and not the reload.

**Cost.** None.

**Test.** `test_reload_changes_the_host_of_the_metrics_port`.
