# The nodes' metrics count a `lost` miss as hits

- **Found by:** an independent tester (a model), operations. Release 0.3.0 has it too.
- **Symptom:** With 6 of 16 nodes stopped, a client had 2 hits and 98 misses, but `hits_total` was 293 and `misses_total` 0.
- **Cause:** A key's first member counts the kind of the record that it returns, also for the repeated reads of one get. Only the client learns that the chunks
  are lost. While that member is down and keeps its slot, nobody counts the get.
- **Fix:** At feature level 4, the client sends the outcome of each get to a member that has answered it, and the first member counts nothing.
- **Cost:** One notice for each get, without a reply. A get of 1 MiB had 24 messages.
- **Rejected:** A correction only when the first member's count is wrong would be free for hits. But the client cannot tell whether a silent member has counted, and a counter
  cannot take back what it has exported. Batches would lose the last gets of every process that exits without closing its client, and need a timer on an idle loop.
- **Test:** `ReadCountsTest`.
