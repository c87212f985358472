# A crash during an outage made writes that fit evict

**Found by** an independent tester (a model), core.

**Symptom.** With one rack of 24 nodes paused, another node got SIGKILL and restarted at once. Writes up to 90% then evicted 163 of 4,016 objects.

**Cause.** The crash state had an empty substitute table. The successor took its substitutes for ordinary chunks, and evicted objects instead of freeing them.

**Fix.** The keeper writes the table, by element so that it needs no allocation. An outdated entry is harmless, because the other holders confirm
each release. Snapshots also include the substitutes that await such a confirmation.

**Limit.** A crash in the middle of an update of the table still empties it.

**Test.** `SubstituteTest.IsFreedBeforeAnyObjectAfterACrashOfItsHolder`.
