# A former leader undid the requests that an interim leader had confirmed

- **Found by:** an independent tester (a model), operator's tools.
- **Symptom:** A paused leader continued after its standby had confirmed a `declare-dead` and stopped. The groups stayed unavailable.
- **Cause:** A controller that had a state in memory never read the store again, and overwrote it.
- **Fix:** Before a save, and before a term that follows a preemption, it reads the store. A higher term than it has last seen there replaces its own state.
- **Rejected:** Reading only after a gap between elections, which a paused virtual machine's clock can hide.
- **Failed attempt:** The first version took its own save for another leader's if the reply was lost, and began a term every 3 s (found by an independent tester, a model). It now remembers its failed saves.
- **Cost:** One read for each save.
- **Test:** `FormerLeaderKeepsTheDeclarationOfAnInterimLeader`, `SavesWhoseRepliesAreLostEndNoTerm`.
