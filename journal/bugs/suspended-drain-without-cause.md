# A suspended drain waited without naming the cause

- **Found by:** independent tester (a model), operator tools.
- **Symptom:** One set of a wider stripe during a drain from 16 to 12 nodes made `drain --wait` print estimates forever.
- **Cause:** Only nodes that had received SIGTERM were told why their drain was refused.
- **Fix:** The controller's status has the cause. `status` warns, and `drain --wait` exits with 3 after 5 s. The drain resumes when nodes join.
- **Cost:** An appended field in `ClusterStatus`.
- **Test:** `StalledControlTest.StatusNamesTheCauseOfASuspendedDrain`, `DrainProgressTest.SuspendedDrainFailsWithItsCause`.
