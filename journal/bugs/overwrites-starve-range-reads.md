# Overwrites starved a range read

**Found by** an independent tester (a model), core. Release 0.3.0 has it too.

**Symptom.** A 48 MiB value was overwritten every second. At 50 Mbit/s, a read of 24 or 40 MiB from near the end of chunk 0 was still
running after 45 s and 39 restarts.

**Cause.** A holder learned of a range read only from its first ReadChunk. Requests go by rows, so the first chunk of the range came last,
after its holder had freed it. Range reads also had no reader id, so [abandoned versions](overwrites-starve-gets.md) kept the holders' room.

**Fix.** A range read takes a reader id when it first moves to a newer version. From then on its Read requests register it, and every 2 s it
sends a ReadChunk of size 0 to every holder that it may yet need, which would otherwise remove it after 10 s.
Registering every range read was rejected without a trial: small reads would fill the 8,192 entries of k holders each.

**Failed attempt.** The first fix registered only with the holders of the range's own blocks. A second tester (a model) showed that a read
which must decode its last rows still starved.

**Cost.** A range read can still start again: the script's four reads restarted 7 times, and took 6 to 14 s instead of 4 to 7 s from offset 0.
After a restart, holders may keep overwritten chunks for 10 s beyond the read, within the same 1/64 of memory. Older nodes ignore both registrations.

**Test.** `LinkSchedulerTest.OverwritesDoNotStarveARangeThatStartsAtTheEndOfAChunk`.
