# Members that miss the acquisition of a lease never become witnesses (open)

- **Found by:** an independent tester (a model), core.
- **Symptom:** Five of 16 nodes paused as `get_or_compute` started, and five others 12 s later. The result was refused, and a waiter computed again. Release 0.3.0 does the same.
- **Cause:** Only the members that answer before the computation are witnesses, so failures at different times add up.
- **Failed attempt:** A renewal that had a quorum of valid witnesses also confirmed the returned members. The result was then stored, but also after another write:
  that write had reached the returned members before their grants, and the rest of its quorum after the renewal.
  `LeaseTest.WriteThatFirstReachesOnlyReturnedMembersRefusesTheResult` has that execution.
- **Why it is open:** A member without a grant remembers neither reservations nor prefix deletes, so it cannot show that it has acknowledged none. A second computation is the safe outcome.
- **Test:** `LeaseKnownIssueTest.FailuresAtDifferentTimesDoNotAddUp`.
