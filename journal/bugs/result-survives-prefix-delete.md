# A computed result appeared after a prefix delete

**Found by** an independent tester (a model), client.

**Symptom.** `delete_prefix` returned while the result of `get_or_compute` was uploading, and the result then appeared.

**Cause.** The lease was checked only at the reservation. A later prefix delete ended the grant, but found no record to delete.

**Fix.** A leased write repeats its reservation after the upload. A witness that accepts it remembers the version, and lists the
key to every prefix delete until the record or the floor has reached that version. The entry outlives the grant, so a repeated
request, an interrupted prefix delete or a takeover cannot hide it.

**Options that lost.** Raising the fence would fail the unrelated writes of all groups. Rejecting the commit leaves it on
members outside the listing's quorum, from which a get writes it back. Listing keys with uncommitted chunks misses a holder
that sees the listing before its chunk.

New members copy the entries; see [lease-lost-by-membership-change.md](lease-lost-by-membership-change.md).

**Cost.** One more round trip for each stored result, and an appended field in Reserve and in the snapshot of a grant. Both
the computing client and the nodes need this release.

**Tests.** `PrefixDeleteTest`; the mutations `lease-not-confirmed-before-commit` and `prefix-delete-ignores-pending-commits`.
