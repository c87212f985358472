# A duplicate id created an unlisted member

- **Found by:** independent tester (a model), membership.
- **Symptom:** A paused node returned after another had taken its id. Both got slots, `status` was never healthy, and `shutdown` missed one.
- **Cause:** The map has one entry per id, and only new incarnations were checked for a conflict.
- **Fix:** The returning node is listed as `ID@ADDRESS` while the other is alive. Rejecting it would give up chunks that objects may need.
- **Cost:** None.
- **Test:** `StalledControlTest.NodeThatReturnsAfterAnotherTookItsIdIsListed`.
