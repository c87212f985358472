# Stalled pipelines delayed a healthy one

**Found by:** an independent tester (a model), gateway.

**Symptom:** Six stalled pipelines delayed a seventh by 89 s.

**Cause:** A stalled connection kept its pipeline slot until it was closed, and the stall timeout of the
others began only with their turn.

**Fix:** A connection without input for 250 ms gives up its slot, and slots are granted in order. The first
version left the stalled clients connected, because their input had been read and the FIN stayed behind the
unread replies; a stall now ends with a reset.

**Cost:** None measured.

**Test:** `test_stalled_pipelines_do_not_delay_another_until_they_are_closed`.
