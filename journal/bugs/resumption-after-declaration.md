# Nodes that were declared dead resumed and formed a second quorum

**Found by** an independent tester (a model), operator's tools. Seven nodes exited after SIGTERM and were declared dead, and
their groups were reset on new nodes. When they restarted within `--crash-retention`, 64 of 64 gets of an idle client were
stale, and its saved sets were lost.

**Cause.** `declare-dead` asserts that the processes have ended, and the reset then skips their acceptance. But an ended
process can continue its incarnation from its keeper.

**Fix.** The two now exclude each other. A process votes at once only if the previous one ended at most 20 s ago. After a
longer outage it admits no request for a group until another voter of the group answers, which none does after such a
reset, or until a controller has listed it as running for 3 s. That condition passes to its successors. A reset that relies
on a declaration waits for 23 s of the controller's own ticks, unless another incarnation has answered at the address. A
node that returns meanwhile cancels its declaration, and keeps its objects.

**Failed attempt.** The node first asked the other voters at once. The model found that a reset can follow their answer
before the node's heartbeat has cancelled the declaration, so it now asks after 3 s.

**Rejected.** A confirmation for every restart: a quick crash of all nodes would need a controller. A wait for the whole
`--crash-retention`: it needs no confirmation by default, but keeps the groups of lost machines unavailable for a minute
after the operator has acted, and again after each failover.

**Cost.** Groups that need the declaration of silent nodes serve 23 s later. A group whose members were all down for over
20 s is unavailable until a controller runs: its members cannot tell that execution from this bug's. The rule assumes that
monotonic clocks run at about the same rate, and that the network is restored before `declare-dead`, as the command requires.

**Tests.** `ResumptionTest.NodesThatWereDeclaredDeadFormNoSecondQuorum`, `spec/resumption.pml`, and the mutations
`reset-without-awaiting-resumption` and `resume-without-confirmation`. `ResumptionKnownIssueTest.NodesServeAfterALongOutageWithoutAController` shows the cost.
