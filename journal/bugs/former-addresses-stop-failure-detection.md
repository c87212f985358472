# Former addresses stopped failure detection

- **Found by:** independent tester (a model), membership.
- **Symptom:** After three rolling restarts at new addresses, a stopped node kept its slots without a time limit.
- **Cause:** The silent earlier incarnations counted toward the three quarters that stop all timeouts, including their own.
- **Fix:** Unreachable incarnations that are superseded, or that no group names, do not count.
- **Also found:** That test showed that such an incarnation replaced the dead current one in `status`, where it looked empty. A superseded incarnation now stays so while it is silent.
- **Cost:** None.
- **Test:** `StalledControlTest.FormerAddressesDoNotStopFailureDetection`.
