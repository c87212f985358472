# A new member drops a loss marker after a clock was set back

- **Found by:** review of the code. It has not been shown with real processes.
- **Symptom:** A new member omits a copied marker. Once enough members are replaced, the directory can read as complete.
- **Cause:** After a backward step, a member dates a marker 1 ns after its own record of an earlier prefix delete. A new member keeps the latest time of that delete
  from the sources of all its groups, and drops the markers before it.
  A source whose clock is ahead has the same effect, without any step.
- **Fix:** Within one group the comparison is safe, because the member that has recorded a delete also reports every later loss, dated after it. A state transfer therefore
  collects its markers and deletes apart, and applies those deletes to those markers. It then joins the result with the node's table. Where a delete of one side would end a
  loss that the other side reports, the delete's time is lowered to just before that loss.
- **Rejected:** A mask of groups in each delete is ambiguous, because groups that are equal modulo 64 share a bit. Raising the marker's time instead would spread a stale marker
  to later members, past the delete that should end it. A time from the client would make one wrong clock date every later loss.
- **Cost:** Up to 256 KiB for each running transfer. A node that has missed a delete keeps its stale marker after a transfer, which the other members outvote.
- **Test:** `LossListingTest.CopiedDeleteEndsNoLossOfAnotherGroup`.
