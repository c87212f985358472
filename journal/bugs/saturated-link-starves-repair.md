# A saturated link starved repair

**Found by** an independent tester (a model), as a lead from reading the code. Reproduced in the simulator only.

**Symptom.** A replacement that received under 1.3 MB/s never restored a large chunk.

**Cause.** Each window of 128 KiB from k holders had 1 s, however many bytes arrived, and the next attempt started from the beginning.

**Fix.** A holder fails only after it has sent nothing for 1 s. A window may take 30 s.

**Cost.** A holder that sends other replies but not the chunk occupies a task for up to 30 s.

**Test.** `BrokenLinkTest.SaturatedLinkOfAReplacementOnlyDelaysRepair`.
