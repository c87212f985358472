# Groups were reset after their declared members had returned with all records

- **Found by:** an independent tester (a model), core.
- **Symptom:** Ten of 16 nodes were killed, declared dead and restarted within 10 s. In 4 of 7 tries, all 100 objects were lost.
- **Cause:** A member that returned during a poll counted as dead for the records, and as a witness for the reset, which skips the wait of 23 s.
- **Fix:** A member stops counting as dead as soon as its declaration is cancelled.
- **Cost:** None.
- **Test:** `DeclaredMembersThatReturnDuringAPollKeepEveryObject`.
