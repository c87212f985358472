# A bit error that precedes a record's checksum is not detected (open)

**Found by** a developer (a model), as the remainder of [the checksums of messages and rows](record-without-checksum.md).

**Trigger.** The error occurs in a process of release 0.3.0 or earlier, or on a connection with one. Or it hits a record that a process has decoded and not yet
stored or sent. A row's own checksum also misses one error in 65,536.

**Symptoms**, each with a test in `CorruptRecordKnownIssueTest`:

- A get returns a wrong value if the corrupt copy is the only one of its version in the quorum, as during a commit. It also writes that copy back.
- A checkpoint spreads a copy whose version the error has raised. The members then free the chunks, and the object is lost.
- A corrupt copy stays until the key is written again, and state transfers can spread it.

**Fixed: a row that waits for a reload or for a restart after SIGTERM.** The next process computed new checksums, which hid the error. A snapshot now ends with
each group's checksums, which release 0.3.0 ignores. At a mismatch, the next process keeps only the chunks and starts a new incarnation, as after a crash. This costs
under 40 bytes for each group, and no further pass over the rows. `HandoverMemoryErrorTest` shows it, and detects the mutation `handover-without-record-checksums`.

**Fixed: the values that a client of 0.4.0 writes.** Their stripe id is a hash of the key, the version, the sizes, k, m and the content type. A member rejects a record that does not
match, and a reader ignores such a reply. A member aborts if it finds one in its own rows, and its next process drops that row and starts a new incarnation.

| where the writer's checksum could be | bytes in each row | why not |
| --- | --- | --- |
| a field at the end of the extension | up to 20 | It ends the run of zeros that a row omits. On 16 members that is about 0.4% of an average `scaled` object, where P5 has 0.3% left. |
| the stripe id, as two halves over different fields, so that no flag is needed | 0 | One random id in 2^31 would look corrupt on all its members at once. |
| the stripe id, with a flag whose value is 0 (built) | 0 | |

`WriterChecksumTest` and `MemoryErrorDeathTest.MemberDetectsAnErrorThatPrecedesTheChecksumOfTheRow` show it.

**What stays.** The tests above now use records without that checksum. Tombstones are created by members, the time to live changes at each hop, and a value of 0.3.1 has a random id.
An error in the length of the content type can hide the flag.
