# A drain waits for a rack that cannot connect to its peers (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it, only in the simulator.

**Symptom.** One rack of six could open no connections, and a node of another rack was drained. After 4 minutes, it was still a chunk source of 4 to 6 of 16 groups,
with 14 and 16 nodes. With 17, 18 and 20 nodes the drain completed. No object loses redundancy, and the drain completes once the links work.

**Cause,** from reading the code. The chunk needs a member that has none of its stripe, and for some stripes of a small cluster all such members are in that rack.
A member reads the chunks that it restores, and a relay needs an outgoing connection too.

**No fix has been attempted.** It needs a new message with which a holder sends its chunk to the receiver.

**Test.** `OutgoingLinkKnownIssueTest` is expected to fail.
