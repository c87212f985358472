# The simulator did not recognize a repeated proposal

**Found by** a long simulator run: seed 70032939 at `522bc8d` failed with `discarded_group`.

**What happened.** A quorum of a change's new member set had copied the records. Then the controller crashed, and all three members of that set lost their
records. The next leader had to repeat the accepted proposal, because it might have been chosen, and then reset the group.

**Cause.** The defect was in the checker. It permits that reset once the new set has had a quorum, but looked for that quorum under the join epochs of the
latest proposal, and a repeated proposal has new ones.

**Change.** It also looks at earlier proposals of the same members for the same change. The seed's execution is unchanged, and passes.
