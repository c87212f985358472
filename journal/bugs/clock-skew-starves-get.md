# A client whose clock is behind lets overwrites starve another's get (open)

**Found by** an independent tester (a model), core.

**Symptom.** Two hosts on 25 Mbit/s links each read a 16 MB key in a loop, on nodes of 100 MB. Both keys were overwritten every second. With one clock 5 minutes behind,
the other host's get was still running after 60 s and about 50 restarts. Release 0.3.0 starves it too.

**Cause.** Holders that cannot keep every overwritten chunk prefer the get with the lowest reader id, which is its client's wall time. Each new get of the
late host therefore counts as older, until the other has waited for the whole skew.

**Failed attempt.** Each read's reply carried the highest id that the holder serves, and a client that was over 1 s behind it added the difference to its later ids.
The get of the test still had not finished after its 40 overwrites. The reason was not found, so the approach is not ruled out.

**Not attempted.** Sending the elapsed time instead. On paper, holders then disagree about simultaneous gets.

**Test.** `ClockSkewKnownIssueTest` is expected to fail.
