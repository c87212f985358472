# The simulator counted records that a justified reset had discarded

**Found by** a long simulator run: seed 50007779 at `47f1d8b` failed with `discarded_group`.

**What happened.** Three of a group's five members lost their records during a change, so fewer than S had them and a reset
was justified. One survivor accepted that reset, and discarded its records. Before enough others had accepted it, the change
completed with two new members. One of those then lost its records too. Two copies remained, and the group was reset.

**Cause.** The defect was in the checker. `GroupLedger` judged a reset only when it was installed, and counted the member that
had accepted the first one as a third copy.

**Change.** The ledger now judges each acceptance by the same rule. If the injected faults explain it, that member stops counting
as a copy. If they do not, it still counts, so a later reset that depends on it remains a violation.
