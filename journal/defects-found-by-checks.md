# Defects that the checks found

The checks were written from the promises, separately from the product's code. A seed reproduces an
execution only at one commit, so this entry describes executions.

## In the product

| defect | effect | found by | fix |
| --- | --- | --- | --- |
| A write-back followed the group into a later epoch, whose state transfer had omitted the record and whose checkpoint had dropped its chunks. | An abandoned set without chunks replaced a saved value. | reading the code | The get starts again. |
| A get counted its own process's pause as the holders' silence. | A `lost` miss with no failed node. | 1 of 100,800 seeds | The pause does not count. |
| A member that had missed a set expired the previous value, and that tombstone completed the quorum of a concurrent get. The write-back succeeded, because the others had a higher version. | A miss of a key that always had a value. The design had this gap too; the model's assertion compares only versions. | 1 of 100,800 seeds | The get reads again after writing back such a tombstone. |
| A client learned an epoch from the only member that had it, and that member and the controller died. | Every call of that client failed, with one failed node. | reading the code, then a script | A failing call may return to a lower epoch. |
| After a restart of everything on an old store, with the clock set back, a reset had a lower epoch than a client knew. | That client failed for good. | 2 of 5,000 seeds | The same. |
| A re-elected controller kept its option to form a cluster, and found an empty store and only restarted nodes. | Two clusters. | 1 of 400 seeds | The option ends when the process sees a map. |
| A change was decided before a new member had the state, and another member died. A reset counted only dead members. | The group was unavailable for good. | 2 of 20,000 seeds | Members without state count too. |
| The chunks of a former group used up a full node's allowance for uploads. | Repair never finished, and nothing was evicted. | 2 of 20,000 seeds | They no longer count toward it. |
| A client with an old map asked one random source at a time, at growing intervals. | A get with a 1 s timeout failed on a healthy cluster. | 9 of 20,000 seeds; 8 of 100,800 after a first fix | It skips a source that refuses or is silent. |
| The hedge delay grew to the whole timeout, so a get never used the map that it had fetched. | The same. | 1 of 100,800 seeds | The delay is limited by the timeout. |
| A new term took dead members for live ones, and rebalanced a live member away. | One more failure then took the group's quorum. | 1 of 300,000 seeds | Slots move only after all members have reported. |
| Repair moved chunks to their positions before it rebuilt a missing one. | A longer time with reduced redundancy. | 1 of 20,000 seeds | Missing chunks go first. |
| The writer and repair each freed one copy of a duplicated chunk. | One failure lost a saved value (m = 1). | 1 of 504,000 seeds | Only repair frees duplicates. |
| After a restart of every node on an old store, with the clock set back, a reset had a lower generation than a forgotten one. | A delayed write overrode later sets, and its tombstone stayed for good. | 2 of 504,000 seeds | [Members accept only their own generation](reconfiguration.md#reset), which reads no clock. |
| A group without a quorum waited for the state transfer of every new member. | One stalled node kept the group unavailable. | reading the code, after [one failed run](reconfiguration.md#the-group-that-refused-sets-for-60-s) | A quorum of the new members suffices. |
| A controller on an old store gave a new slot to a long-dead node, which raised Q. | m failures took the group's quorum. | 2 of 200,000 seeds | A node gets a slot only after it has reported in the term. |
| A standby's stale map replaced the new configuration before a failing get had used it. | A get with a 1 s timeout failed on a healthy cluster. | 1 of 200,000 seeds | A call returns to a lower epoch only after it has tried the present one. |
| A member accepted a saved notice from a forgotten, higher generation. | It freed the chunks of a later set, so a get missed with no failed holder. | reading the code, then a script; 0 of 120,000 seeds | A member ignores a notice of another generation. |
| A call that was merely slow fetched the whole map. | 8,390 fetches for 45,458 calls at saturation. | 200 machines | It waits longer unless something failed. |

Both false misses appeared about once in 100,000 seeds, so a run of a few thousand would have shown
neither. The fault check on real processes found no violation.

Later batches of a few hundred thousand seeds each found one or two more defects, and each of those has a
script that fails without its fix. 120,000 seeds have passed since the last fix.

## In the checks

| false result | cause |
| --- | --- |
| no convergence within 90 s | With one key per page and one task per round, 40 keys need about 300 s. Only seeds with such small pages get more time. Tying it to the task limit failed 1 of 30,000 seeds, because the page size also limits the stripes declared lost in a round. |
| no convergence | The simulated network stalled a duplicated upload after the fault had ended. |
| a loss with one failed node | The node had a corrupt chunk, received another index, and died: two failures. |
| a split group | Every node and the store had forgotten a reset, and the next one came within the same second. The check was relaxed, but the fault was the product's: see the forgotten generation above. |
| a reset of a live quorum | A node that had just installed the reset counted as a voter of the old configuration. |
| an unexplained miss | A justified `lost` tombstone had spread only by state transfer, which the checker did not observe. |
| an unexplained miss in the first run of the mass-failure benchmark | Probably: it listed the holders right after the sets, and repair then moved chunks off spares. In the next runs, 1 to 12 of 1,024 stripes changed that way. It now waits until they stay in place, and no miss has recurred. |
| over 1,000 lost keys on 200 machines | The run script restarted all nodes for the next run while slow clients were still in the previous one. The calls before the restart were linearizable, and every lost set preceded the last kill. It happened in both attempts to measure tails at an eighth of saturation (p99 620 to 740 ms, with or without faults), which were discarded. |

## Review of those corrections

| correction | as strict as the promises? | stricter variant |
| --- | --- | --- |
| convergence within 400 s | Yes: no promise limits the repair time. But the limit also rose for fast repair options, and for calls that do not return. | 90 s for both |
| no stall of a duplicated upload | Yes: it changes the network, not a check. | |
| a corrupt chunk is a separate holder | No: it counts twice if its node then fails with the same chunk. | more than m distinct chunk indexes too |
| a reset forgets configurations without a live quorum, and explains the loss of sets that began before it | No: it applies to every reset, not only to the case that depends on a clock. | only generations that no live node has; only resets that do not raise the generation |
| voters as of their last observed configuration | Yes. | |
| tombstones in state transfers | Yes: each still needs its justification. | |

A temporary build with all the stricter variants passed 100,800 seeds, so the looser rules hid nothing
in those. The tests now have them. Since generations no longer repeat, the reset rules are stricter
still: the check for a split has no exception, and a reset explains only losses in the generations that
it ends.

## Random seeds or scripts

The guess was that random seeds would detect most removed rules. With 600 seeds each, they detect 6 of
17. The other rules matter only when three or four specific messages are late at once. The scripted
counterexamples detected most of those at the first attempt. Three mutations survived both, and two
more scripts now cover them. Random seeds found the defects that nobody had imagined, and scripts keep
the known rules in place, so the tests have both.

## The linearizability checker

A general search is exponential in the number of concurrent calls. Because each value is unique, a get
can be ordered as soon as the register matches it, and a write with an unknown outcome matters only if
a get observes it. Only concurrent writes then multiply the states. That was not enough when 40 machines set one key at once: the check did not finish. A set that no
get observes is now ordered just before the next write. The checker ignores versions, which
would make it linear, because it would then trust the product's own order.

The first version of that ordering was unsound. It could put an unobserved set before a write with an
unknown outcome that had ended before the set began. It wrongly accepted 319 of 100,000 random
histories; the versions before and after it agree with the exhaustive search on all of them. The
existing comparison missed this because all its sets had a loss time, which disables the ordering.

## A corrupt copy outlived its intact duplicate

In 1 of 96,000 seeds, a stripe had exactly k chunks, one of them twice. The copy at the preferred position
was corrupt, and repair freed the other. Keeping all duplicates of such a stripe would not do: in that
seed the duplicate occupied the only member that could take a decoded chunk. Its holder now has the
surviving copy verified first. Stripes with redundancy skip that step, since they can be decoded again.

## Five seeds of 100,000 at `ef2596d`

| seeds | cause | outcome |
| --- | --- | --- |
| 7072746, 7090673 | On a link of under 30 kB/s, each version of a frequently overwritten key was freed before the get had requested its blocks. | A retried Read counts as an access, and Commit pins the superseding version. |
| 7009577 | A node reported a successful exit although a set that committed during its last survey needed its chunk. | The final check fails when m holders are absent. |
| 7038438 | Just after a reset, most of a client's map sources were silent. | [Fixed later](bugs/silent-map-sources.md). |
| 7069933 | During a known outage, the standby controller answered with an old map, and the leader's new one took more than the 80 ms that a call waits. | A call waits for a controller that has been silent for less than 1 s. |

Each has a [scripted test](weakened-checks.md#the-five-seeds-of-ef2596d).

## Two failures of 64 processes behind 50 Mbit/s

| failure | cause | fix |
| --- | --- | --- |
| No process got the cluster map within 10 s. | Each asked again every 50 ms to 1 s, and ignored all but its latest 16 requests, so the link carried only obsolete maps. | A seed gets a second request for the first map only after 2.5 s of silence. |
| One set of 80 had an unknown outcome. | Its upload took longer than the fence delay. It stopped counting as in progress with its last part, and a checkpoint fenced it before the commit arrived. | A complete upload counts for one more fence delay. |
