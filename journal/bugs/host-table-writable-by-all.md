# Any local user could write the host's schedule

**Found by** review of the documents.

**Symptom.** A user without a token could hold other users' clients to 1/256 of the link, and mark nodes as slow for them.

**Cause.** All users shared one segment with mode 0666.

**Fix.** Each user has a segment with mode 0600. A process uses none that another user created or can access.

**Rejected.** A segment for the holders of one token. A key derived from the token is public in `/proc/sysvipc/shm`, and
System V permissions know only users and groups.

**Cost.** Calls of different users on one host are no longer ordered by size, nor are those of this release and 0.3.0. They
divide the link by queueing delay. `host-schedule.md` has what that cost when every process was alone; it was not measured again.

**Test.** `AttachHostTableTest.UsesNoTableThatOtherUsersCanAccess`.
