# Under a controller of 0.2.0, a restarted node stayed draining

**Found by** an independent tester (a model), reloads.

**Cause.** That controller never clears the stopping flag of an incarnation, because its nodes could not continue one.

**Fix.** The flag is not stored, so it ends with the term. Below feature level 3, a resumed node that is listed as draining
in three replies without having asked promises the next term number, once. The controller then starts a new term.
A new incarnation instead would have lost the records in a restart of all nodes.

**Cost.** One change of term. Under that controller, an operator's drain of a reloaded node causes one too.

**Test.** `test_restart_under_a_released_controller_ends_the_drain`.
