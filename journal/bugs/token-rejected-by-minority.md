# One node without the write token made large sets fail

- **Found by:** an independent tester (a model), operations. Release 0.3.0 has it too.
- **Symptom:** A new write token had missed one node of 13, and 60 of 60 sets of 6 MB failed as `unauthenticated`. With that node paused, all succeeded.
- **Cause:** Once too few members remained, the writer returned any member's rejection, instead of trying a lower k.
- **Fix:** Such a member counts as one that refuses the chunk. The next attempt's reservation reports a token that no quorum accepts. There was no failed attempt.
- **Cost:** Those values have a lower k.
- **Test:** `WriteOperationTest.LowersKWhenAMinorityRejectsTheToken`.
