# A MULTI or SELECT that got OOM set no guard

**Found by:** an independent tester (a model), gateway.

**Symptom:** It was a lead from reading the code. In a pipeline beyond its limit, `MULTI` or `SELECT 1` got
`OOM`, and a later `SET` ran in database 0.

**Cause:** A rejected request lost its command name.

**Fix:** It keeps its effect on the guards (`SessionGuards`). Consecutive rejected requests keep their net
effect.

**Cost:** A rejected `SELECT 0` must be repeated.

**Test:** `test_guard_applies_although_its_command_got_oom`.
