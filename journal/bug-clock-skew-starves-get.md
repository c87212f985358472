# A client whose clock is behind lets overwrites starve another's get (open)

**Found by** an independent tester (a model), core.

**Symptom.** Two hosts on 25 Mbit/s links each read a 16 MB key in a loop, on nodes of 100 MB. Both keys were overwritten every second. With one clock 5 minutes behind,
the other host's get was still running after 60 s and about 50 restarts. Release 0.3.0 starves it too.

**Cause.** Holders that cannot keep every overwritten chunk prefer the get with the lowest reader id, which is its client's wall time. Each new get of the
late host therefore counts as older, until the other has waited for the whole skew.

**No fix has been attempted.** Ordering by each holder's own clock loses on paper, because holders then disagree about simultaneous gets.
A read's reply could instead carry the highest id that the holder serves, which the client's next id would exceed.

**Test.** `ClockSkewKnownIssueTest` is expected to fail.
