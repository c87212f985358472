# Seven failed members without a chunk make an intact stripe unavailable (open)

**Found by** review of the documents. `QuorumLimitKnownIssueTest.GetHitsWhileOnlyMembersWithoutAChunkHaveFailed` shows it. The get fails
with `unavailable` until those members return or are replaced. It is never a miss or a wrong answer.

**Cause.** A get needs 10 of 16 members, although a stripe with k = 4 has only 7 holders.

**Attempt.** `spec/holder_reads.pml` lets k holders answer, under every partition of a group of six.

| rule | result |
| --- | --- |
| k holders answer. | A stale read: the other side has S members, replaces the holders and overwrites the key. |
| That, and every change first reaches m+1 holders. | No stale read, and every such get hits. But m+1 silent members block the replacement. |

**Why no design has both.** Let a reader reach only k holders. They cannot tell whether the other members are paused or are serving
behind a partition. If the reader must hit, the others must never complete a write of the key, so they must wait for those k members. With
k = 4, and a different set of holders for each key, any 4 silent members would block their group's writes of those keys and all its
replacements. Today a group serves through 6 and is repaired after 9. In general, a get from R members and a change by S need R + S > N.
Time leases do not help: they only delay the point at which one of the two sides must stop.
