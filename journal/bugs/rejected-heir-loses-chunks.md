# A restart with an id that was in use destroyed the node's chunks

**Found by** an independent tester (a model), operator's tools. Five of 20 nodes restarted with the id of a running node, and 8 s later with
their own. Up to 146 of 300 objects were gone, and `status` was healthy.

**Cause.** The new process's answer proved its predecessor dead, but the controller rejected the process itself. Without a registered heir, the chunks counted as destroyed.

**Fix.** An heir that is rejected for its id proves nothing. Its predecessor becomes `unreachable` and stays a chunk source until an heir registers.

**Cost.** Its slots are reassigned after `--replacement-timeout`, and not at once.

**Test.** `InheritanceTest.HeirThatIsRejectedForItsIdKeepsItsChunks`.
