# Range reads of other clients let overwrites starve a get

**Found by** an independent tester (a model), core.

**Symptom.** While one client read a key's Parquet footer and another overwrote the key, a get at 50 Mbit/s restarted forever.

**Cause.** A holder counted the gets that had started on a chunk, and lowered the count at any request for its last block.
Range reads and hedged requests lowered it without having raised it, so the overwritten chunk was freed.

**Fix.** A get has an id, and only its own request ends it. A chunk with more than 16 readers stays until they have been
idle for 10 s.

**Cost.** Four appended bytes in Read and ReadChunk. Clients of earlier releases share one id.

**Test.** `LinkSchedulerTest.RangeReadsOfOthersDoNotLetAnOverwriteRestartASlowGet`.
