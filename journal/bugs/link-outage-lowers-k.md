# An outage of the client's link stored four full copies

**Found by** an independent tester (a model), client.

**Symptom.** After the client's link had been down for 4 s, its set was saved with k = 1.

**Cause.** The failed attempt found no usable member, and that count limited every later attempt. Besides, a reservation ends
with its quorum, when the other connections are still in their retransmission backoff.

**Fix.** An attempt remembers only the members that answered and still took no chunk. After a reservation that took 200 ms or
more, the set repeats it for as long again, up to a quarter of its timeout, before silent members lower k.

**Failed attempt.** Remembering the number of those members instead of their names failed 2 of 1,000 simulator seeds. With
one silent and one restarted member, each of the two limits excluded only one, and all eight attempts were too wide.

**Cost.** A set waits up to a quarter of its timeout if more than three members are down and its reservation was slow.

**Test.** `WriteOperationTest.OutageOfTheOwnLinkDoesNotLowerK`.
