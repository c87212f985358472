# The duration of CI

## Problem

`.ci/run` took 57 minutes. Its release stage ran `make test`, `make test-conda` and two upgrade builds one after another.
Five pytest workers each took whole modules, and the longest module needed 1,026 s under load. Most integration tests wait
for timeouts, so most cores were idle. The goal is 30 minutes on 32 idle cores, and 10 for `make test`, with the same checks.

## Changes

| change | before | after |
| --- | --- | --- |
| All builds and the linters start at once, and each test stage starts when its build ends. | one release stage | not timed on an idle machine |
| pytest distributes single tests. | 1,026 s for the longest module | bounded by the longest test |
| Only the upgrade from 0.3.1 is tested, because [older releases are unsupported](dropping-old-releases.md). | two released builds | one |
| `spec/check.sh` runs its 52 small configurations concurrently. The large ones need up to 11 GB and stay serial. | 473 s | 70 s with `JOBS=8`, for 200 CPU-seconds |
| The 200 simulator seeds run on eight threads. | 304 s on one thread | under 60 s |

The times are from a shared 32-core machine whose load was about 60 or more, so they are upper bounds and not exact ratios.
Another 40 seeds now have listings, and cost 43 CPU-seconds. `make test` has two targets, `test-unit` and `test-integration`:
one failed unit test used to hide every integration failure until the next run.

## A run on an idle machine

From empty build directories, the release build ended after 253 s, `make test` took another 552 s and `make test-conda` 487 s, beside all other stages.
The sanitizer builds ended only after 1,051 and 1,492 s, because each daemon of the running tests gets its own share of the cores. The run was stopped after
30 minutes, so **it missed the goal**. The thread sanitizer had by then spent 9,600 s in unit tests, and the longest were the simulator's scripted executions, up to over 350 s each.
They have one thread, so that build now omits them. A run from empty directories has not been timed since.

## The critical path at 32 minutes

A later run from empty directories took 32 minutes. The address sanitizer's build ends last, and its stage then ran the unit tests and the integration tests one after the other:

| part | measured, at a load of 70 to 200 | estimate on 16 cores |
| --- | --- | --- |
| unit tests | The simulator's tests take 950 s in the release build, of 1,050 s in all. Twelve seeds took 96 CPU-seconds with the sanitizer, and 9.6 without. | up to 9 minutes |
| integration tests, on five workers | They took 19 minutes, and none failed. | not known; they mostly wait |

The two now run concurrently, which should save most of the shorter one. The thread sanitizer's integration tests could already overlap those unit tests.
**The whole run has not been timed since.** By the same factor of ten, the longest simulation takes up to 440 s of its timeout of 900 s.

## Rejected

A release build costs 60 CPU-minutes, so compilation was the first suspect.

| option | compile time saved |
| --- | --- |
| precompiled standard, Abseil and spdlog headers | 15 to 24% on two files |
| `-O1` | 15 to 21% |
| the same precompiled headers and GoogleMock's, only with the address sanitizer | 7 to 14% on three files, for 175 MB in each target |
| `--param=ggc-min-heapsize=524288`, which gave identical object files | 8% on ten random files, and 4% with the address sanitizer |

None saves enough to be worth a build that differs from the released one. clang-tidy spent 7 of 19 s on one file in parsing, and no check took a tenth of the rest, so only dropping checks would shorten it.

## Wrong guesses

- `nice` was expected to rank CI against other work on the machine. With Linux's autogroup scheduling it only ranks the
  processes of one session, such as the stages of one run. At a load of 200 the whole run got about 9 cores.
- Tests that wait up to 120 s for a log line were expected to tolerate any load. Two failed because the controller logged
  only the first error of a store outage: a timeout of a slow etcd hid the certificate or quota error that followed.
  The controller now logs each change of the error.
