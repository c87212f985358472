# A one-way partition blocked drains

- **Found by:** independent tester (a model), membership.
- **Symptom:** While 4 of 20 nodes could not open connections to the controller, `drain --wait` of other nodes never returned.
- **Cause:** Their direct probes succeeded, so they were given no relay, and their notices that release chunk sources never arrived.
- **Fix:** A probe of a node without heartbeats names a random relay. The node reports that it uses one, so `no_heartbeats` still names the fault.
- **Failed attempt:** Without that field, the relayed heartbeats hid the fault from `status`.
- **Cost:** An appended field in `SelfReport`.
- **Test:** `StalledControlTest.DrainCompletesWhileNodesCannotCallTheController`.
