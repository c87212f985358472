# One paused node of 16 added up to half of the memory, and evicted

**Found by** an independent tester (a model), history.

**Symptom.** During a 25 s pause, memory rose 29 to 51% above the coded size. At 85% full, overwrites then evicted objects.

**Cause.** Without a spare node, N falls to 15, which gives every key another permutation. One round copied up to half of all
chunks to their new positions, and only the next, up to 10 s later, freed the old copies.

**Fix.** The member that has copied a chunk to its position tells the old holder at once (`FreeDuplicateNotice`). The rule is that
of the survey: the copy in position survives, within one epoch. A permutation that is stable under a change of N would change
where clients of every release look.

**Cost.** A new notice, one for each moved chunk. A node of an earlier release ignores it, and frees the copy after the next survey.

**Tests.** `SlotCountChangeTest`, and the mutation `free-original-before-move`, which seed 117 detects. The tester's two
scripts, for the memory and for the evictions at 85%, each passed three of three runs.
