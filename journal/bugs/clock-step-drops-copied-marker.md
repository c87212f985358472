# A new member drops a loss marker after a clock was set back (open)

- **Found by:** review of the code. It has not been shown with real processes.
- **Symptom:** A new member omits a copied marker. Once enough members are replaced, the directory can read as complete.
- **Cause:** After a backward step, a member dates a marker 1 ns after its own record of an earlier prefix delete. A new member keeps the latest time of that delete
  from the sources of all its groups, and drops the markers before it.
- **No fix has been attempted.** A copied delete should end only the markers of its source's group, but its stored record has no group.
