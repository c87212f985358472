# A thousand concurrent gets time out on a link of 2 Mbit/s (open)

**Found by** an independent tester (a model), client, as a lead. Repeated on real processes: 24 of 1,000 concurrent gets of 100 bytes
raised `UnavailableError` at 2 Mbit/s, although the link delivered throughout. None did at 10 Mbit/s.

**Cause.** The window counts chunks, but not records. The replies to 1,024 admitted gets take longer than the timeout, and
wait in the connections, where that time counts.

**Failed attempt.** A get counted as progress any byte from a member that still owed its first reply. Its chunk requests then
waited behind the same records, and were given up as stalled. Excusing those too would hide a connection that has really stalled.

**Not tried.** Admitting reads by the link's rate. The rate is unknown at the first burst, so every burst would start slowly.

**Test.** `SlowLinkKnownIssueTest`, expected to fail.
