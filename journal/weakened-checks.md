# Checks that were weaker than their promise

A model that wrote none of them judged each one. Restoring them exposed three defects: two are fixed
([epochs](bugs/epoch-changes-exhaust-timeout.md), [map sources](bugs/silent-map-sources.md)), and one is an expected failure.

## Restored

| change | what it excused | now |
| --- | --- | --- |
| `has_early_fences` | Any failed write in five of six seeds. | Only a write during which a member answered that client with `fenced`. After the faults, one of eight consecutive writes must succeed. Seed 151 then failed. |
| `4f19b29` | Nothing by itself: a reset that starts late may need an operator. But the check behind it, `blocked_group`, ran only in seeds that had lost a state file. | It runs in every seed in which no group may need an operator. |
| `24cc21c` | A round of controller faults if slots had not settled within 5 minutes. | That is a violation. |
| `5248160` | Writes and recovery after a failure beside a full chunk source. | The original passes at its fill of 30%. At the later 40%, the planner gives the full source a slot, and 15 objects are evicted while other nodes have room: [a bug](bugs/full-source-gets-slot.md), since fixed. |
| `620ec98` | Five more minutes until surveys end. A later change had shortened the 10 minutes without surveys to 2. | 3 and 10 minutes. |
| `79819e1` | Errors during a whole outage, for keys whose group had lost its quorum. | Only calls that start in the first 45 s, if the controller can replace the members. With 3 of 6 racks cut off for 80 s, 9 gets failed, all in that time. |
| `--fill 100` | Any miss but `lost`. | `deleted` and `expired` need their cause. If nothing needed memory, no value may end that outlasted the fill. In `outage` and `controller`, no more objects may be missing than the nodes have evicted. |
| `f8966bd` | 2 minutes for repair instead of 30 s, at any repair rate. | 30 s, or 15/32 of `--copy-time` if that is more, which is 2 minutes only at the slow default rate. A run of 150 s with `--copy-time 4s` passes. |
| `1601ed4` | Half of a crash loop. | 40 values and 12 crashes. |
| `24ece88`, memory budget | A write's deficit of 1/300 of a brief heap growth, in a test that had moved to a new process. | The case of an hour-old process is back, with a deficit of 0. |
| `b6cee9e` | 2 ms in `ShortGetPassesLongOnes`, which still failed for 16 of 100 random streams. | The original bound, which holds for all 100 once the simulated link does not split payloads at random. |

One gap remains at `--fill 100` with writes and restarts. A restart resets a node's eviction counts, and a dropped tombstone has
no reason, so only the bound on missing bytes limits misses with `no_record`. The simulator requires a cause for each.

## Confirmed

| change | reason |
| --- | --- |
| `027bcdb` | The 64 MiB case is back, with values that the documented rule admits. Both cases allow 16 MiB for the stacks and buffers of 100 connections, which the promise excludes. |
| `24ece88`, fault check | `1ba3938` has removed the 1% for first spares. |
| `f17d2ba` | Zeros compress, so random values restore the replica budget that the test meant. The skipped test imports the extension module, which an unsanitized interpreter cannot do in a sanitizer build. It runs in the release build. |

## The five seeds of `ef2596d`

Each test was seen to fail without its rule.

| seeds | test |
| --- | --- |
| 7072746, 7090673 | `SlowClientTest.CheckpointBeforeTheSavedNoticeDoesNotRestartAGet`, `SlowClientTest.OverwriteDoesNotRestartAGetThatHasMovedToANewerVersion` |
| 7009577 | `FinalExitCheckTest` |
| 7069933 | `KnownOutageTest.CallAwaitsAControllerThatAnswersLaterThanAnother` |
| 7038438 | `SilentMapSourceTest`. The seed was replayed at `ef2596d`, and its defect was still present. |

## Replaced tests

`HostTableTest.ShortGetPassesAProcessThatTakesTheOthersForStalled` passed for 4 of 24 random streams. The test was wrong, in three ways:

- The first long get had by then fewer bytes left than the short one, so it rightly went first.
- The simulated link queues each random piece of a payload anew, so later requests overtook the last bytes.
- The paused process had outstanding bytes, and so never needed the rule under test. Removing the rule added under 3 ms.

`StalledHostTableTest` has both cases. The first keeps the bound of one queue, the value and 3 ms, and passes for 199 of 200 streams; the other
exceeds it by 0.1 ms. The second needs the rule, keeps the original 19.8 ms for a value of 640 KiB, and passes for all 200.

`RepairMemoryTest.FullSourceFreesOnlyDeletedAndCopiedChunks` kept chunks on a source by failing the reads from it. The replacement now
decodes them, so the test fails all reads of that group. Its assertions are unchanged.
