# A range read alternated between two stalled holders

**Found by** a developer (a model), in simulator seed 41001090 at `8c55c8f`. It was not reproduced on real processes.

**Symptom.** A range read timed out although k chunks were readable, and whole-value gets of that key hit. One node of three had
restarted as a new incarnation with its memory, and its payloads stalled.

**Cause.** Decoding a range needs k+1 chunks. With only k, the read switched to the whole stripe after 100 ms without a requestable holder.
Here the needed chunk had two sources, the node's two incarnations. A request to one cancels the late request to the other, which makes
that one requestable again, so the 100 ms never began.

**Fix.** A chunk does not count toward k+1 from a late or failed request until its next verified block.

**Cost.** With m-1 other holders failed, a holder that stays late for 100 ms makes the read transfer the whole stripe, even if a second
holder of its chunk is about to deliver.

**Test.** `RangeReadTest.HitsWithKChunksIfBothHoldersOfAnotherStall`. Without the fix, the read takes 5.1 simulated seconds. The seed passes
with the fix. A first test, with one holder whose transfers fail, passed without the fix, so one source is not enough to show the bug.
