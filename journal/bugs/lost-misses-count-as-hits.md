# The nodes' metrics count a `lost` miss as hits (open)

- **Found by:** an independent tester (a model), operations. Release 0.3.0 has it too.
- **Symptom:** With 6 of 16 nodes stopped, a client had 2 hits and 98 misses, but `hits_total` was 293 and `misses_total` 0.
- **Cause:** A key's first member counts the kind of the record that it returns, also for the repeated reads of one get. Only the client learns that the chunks
  are lost. While that member is down and keeps its slot, nobody counts the get.
- **Attempts:** None. The client would have to report its outcome in a new message, and a counter cannot take back the hit that it has already exported.
- **Test:** `ReadCountsKnownIssueTest.LostValueCountsAsOneMiss`.
