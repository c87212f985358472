# One corrupt copy of a record gave wrong values and destroyed intact objects

**Found by** an independent tester (a model), core. Release 0.3.0 has it too.

**Symptom.** With one bit of `Stripe.size_bytes` cleared in the replies of one node of 16, 11 of 200 gets returned a wrong value without
an error. With one wrong byte of `Stripe.id` in the commits to one node, 17 gets missed, and 5 objects were gone for good.

**Cause.** No checksum covers a record. A reader took the first copy with the highest version, although it had Q of them. The repair
coordinator surveyed the chunks against its own copy, found none, and wrote a `lost` tombstone.

**Fix.** Two copies conflict if they share the version or the stripe, and are not equal. A reader ignores a copy that a more frequent one
contradicts. In a tie it asks all members, and is `unavailable` if the tie remains. A transfer and a caller's buffer that started with the
first reply are kept only if the selected copy equals it. The coordinator writes a `lost` tombstone only after two other members
(one, if it reaches only one directly) have returned an equal record. There was no failed attempt.

**Cost.** No format changes, and a read sends no further message unless copies conflict. Each lost object takes two more requests.

**Tests.** `CorruptRecordTest` and `RepairTest.CorruptRecordOfTheCoordinatorLosesNothing`.
[What a comparison cannot detect](record-without-checksum.md) is open.
