# Nodes that were declared dead resumed and formed a second quorum

**Found by** an independent tester (a model), operator's tools. Seven nodes exited after SIGTERM and were declared dead, and
their groups were reset on new nodes. When they restarted within `--crash-retention`, 64 of 64 gets of an idle client were
stale, and its saved sets were lost.

**Cause.** `declare-dead` asserts that the processes have ended, and the reset then skips their acceptance. But an ended
process can continue its incarnation from its keeper.

**Fix.** The two now exclude each other in time. A process votes at once only if the previous one ended at most a minute
ago. After a longer outage, which needs a longer `--crash-retention` or a series of failed starts, it admits no request
until a controller's map lists it as running. That condition passes to its successors. A reset that relies on a
declaration waits for 63 s of the controller's own ticks, unless another incarnation has answered at the address. A node
that returns meanwhile cancels its declaration, and keeps its objects.

**Rejected.** A controller's confirmation for every restart. The restarted nodes cannot tell this execution from a restart
of the whole cluster while the controller is down, which must serve; and a controller with an old store would confirm them.

**Cost.** Groups that need the declaration of silent nodes serve a minute later. The rule assumes that monotonic clocks
run at about the same rate, and that a declared node which is started in that minute can reach the controller.

**Tests.** `ResumptionTest.NodesThatWereDeclaredDeadFormNoSecondQuorum`, `spec/resumption.pml`, and the mutations
`reset-without-awaiting-resumption` and `resume-without-confirmation`.
