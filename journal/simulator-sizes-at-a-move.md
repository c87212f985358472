# The simulator judged a move by the sizes at other times

**Found by** a long simulator run: seed 70038800 at `522bc8d` failed with `lost_slot`.

**What happened.** Writes raised a node's utilization to 0.886, and a slot moved to a node that then had 0.633. That just meets the documented conditions of a move by size.

**Cause.** The defect was in the checker. It read the sizes only 36 s before and 70 s after the move, and sets and evictions changed them meanwhile.

**Change.** It also reads them when the change starts. The thresholds are the same. The seed's execution is unchanged, and passes.
