# Reconfiguration and reset

The design fixed the outline: terms, a joint configuration, a transfer from S members, and an
acceptance by S members. These are the choices within it. Options were compared by reasoning and in
the simulator; the losing ones were not built.

## Who merges the state

| option | record sets read per replaced slot | after one kill at 200 nodes (82 groups of 740 records) |
| --- | --- | --- |
| each member of `next` reads from S members | 112 | 6.8 million records |
| the controller reads S and writes 16 | 23, all through one process | 1.4 million |
| only the new member reads from S | 7 | 0.4 million |

The last is enough. A saved record is missing on at most N-Q voters. A new member does not vote until
it has the record, so a replacement never raises that number. The argument fails when N-Q falls, which
happens only when a cluster shrinks below 13 nodes; then every member of `next` merges. The transfer
also needs no controller once the joint configuration is known.

## Epochs

The first plan numbered a decision (c+1, term, 0) and its next proposal (c+1, term, 1). That is unsafe.
A second controller may publish the same decision as (c+1, higher term, 0) without any promise from the
new members. This outranks the first controller's joint configuration, and operations then skip its
`next`. Decisions therefore have even numbers, and their amendments the following odd number.

A promise covers all groups of a node, and the reply to any configuration message is the promise. There
is no separate prepare round, and promises exist before a failure, which recovery from 7 to 9 deaths
requires.

## Reset

[State files](node-state-files.md) decide when a group is reset.

After a whole-cluster restart on an old store without them, only clients remember the latest generation, and one of
them may still be committing a write in it.

| choice of the generation | result |
| --- | --- |
| stored value plus one | Repeats the forgotten generation. Not built. |
| the wall clock in seconds, if higher; members reject lower versions | Failed 2 of 504,000 seeds, which had set the clock back. |
| 64 bits, half clock and half random; members reject any other generation | Passed the scripts, but changed the wire format and the stored state, which breaks a rolling upgrade. |
| a random step of up to 2^20 in the existing 32 bits; the same rule | Chosen. It reads no clock and changes no format. |

The price is that a generation after a forgotten reset can be lower even with a correct clock, so the
test of that restart now requires a different generation, not a higher one. An overflow, after at least
4,096 resets of one group, has the same effect. The configuration number still starts from the wall
clock, so that clients usually need not return to a lower epoch.

## Formation

With `initial-nodes` left in its configuration file, a controller that had lost its store formed a second
cluster from new nodes. No local state can distinguish that from a first start: a marker file is lost with
the store, and nodes have no disk. Formation is therefore a command, `init`, which lasts for one process.

## Failures found

| found by | failure | fix |
| --- | --- | --- |
| simulator | A controller with `--initial-nodes` was elected again on an emptied store while cut off, and formed a second cluster. | A process that has known a map never forms one. |
| simulator | A change completed although its new member had failed without the state. One more death left fewer than S voters, but too few deaths for a reset. | Such a change is superseded. Members without state count toward a reset. |
| message fuzzer | One incarnation at two addresses aborted the planner. | Slots are matched by incarnation. |
| review | The poll before a reset restarted whenever a node was unreachable, which is always so with 1% of 1,000 nodes in long pauses. | It keeps its answers, and counts only deaths proven before it began. |

## The group that refused sets for 60 s

One of the first five runs that killed 30 of 200 nodes left a group without a quorum for 60 s, with a new
member that could not obtain the state. The machine's load average was above 100, and the run recorded
too little to identify the cause. Repeats on 8-core VMs, each on a fresh cluster, did not reproduce it.
In half of the short runs, 8 or 9 of the victims were taken from one group.

| runs | setup | most dead members in a group | time until all sets were saved |
| --- | --- | --- | --- |
| 244 | 2,048 sets; 79 runs used the code of that day | 6 to 9 | 2.3 to 7.5 s |
| 21 | the same, with 40 busy loops on the VM | 7 to 9 | 26 to 35 s |
| 15 | the original script and code, 10,000 sets, three clusters on one VM | 7 to 9 | 22 to 53 s |

Two executions give the symptom:

- **Ten dead members**, 0.6% of runs, or 3% for one of five. A run with ten chosen victims failed with "the
  node does not have the state of group 888", and recovered 1.1 s after `declare-dead`. The estimate for
  nine or more, 7%, fits the random runs: 4 of 128 short ones and 3 of the 15.
- **Seven or more dead members and one stalled new member.** Nearly every run has a group with seven. The
  controller waited for every new member that still sent heartbeats, so one that was cut off from the
  survivors or out of memory blocked the group indefinitely. A script reproduced that, and it is fixed.

The first case remains. These ways to remove it were rejected by reasoning:

| option | problem |
| --- | --- |
| take refused connections as proof of death | A firewall refuses too, and the ten would be a serving quorum behind it. |
| let members stop serving when a lease from the controller expires | Safety would depend on clocks, and gets would fail while the controller is down. |
| another placement | Every set of 16 nodes has the same risk under random deaths. Fewer distinct sets lower it only in proportion, and concentrate repair on fewer nodes. |
| Q = 11 | 15 times rarer, but every get needs an eleventh reply, and five times as many groups pause. See quorum-sizes.md. |

## Transfers that every term restarted

Seed 8057104 grew a group from five members to six while two of the five were dead. The three survivors were
no quorum of `next`, so sets waited for the new members. Their transfer of 111 pages took 4.9 s, and two
leaders started a term every 1 to 3.5 s. Each term repeated the proposal with new join epochs, which discarded
the pages. An earlier fix had doubled the leaders' backoff, but any limit on it is too short for some transfer.

| option | result |
| --- | --- |
| A repeated proposal keeps its join epochs. | Unsafe. A lower term's other proposal can spread between peers after the promises, and a write in it bypasses the new member. |
| The new term accepts in the old epoch. | Unsafe. That other proposal has the higher epoch, so a third term would adopt it after the decision. |
| New members copy the state before the joint epoch. | Not built. It still needs a last transfer, which would be restarted. |
| Each page names the last epoch that its source had before the proposal. | Chosen. If that precedes the first page on S sources, no operation has completed with other members. Otherwise, or if the source is of an older release, the transfer restarts. |

In 3,000 seeds, 1,843 transfers were resumed and 30 of those had to restart. A poll for a reset resumes
them in the same way, since it only needs S answers from after the poll.

Half of the 4.9 s had another cause. Any page reset the hedge timer, so a silent source was replaced only after
the others had finished. It is now replaced while they send.

In seed 8033301, the controller called a group available during such a transfer, because it counted reachable
members. `status` did the same, also for `safe_to_stop`. Both now count only members that vote.

## Slots that an old store moved

The simulator checked only in the first round that faults of the controller move no slot. A build with two rounds
in every seed, the second with only those faults, showed these causes:

| cause | seeds | fix |
| --- | --- | --- |
| The round began while a node was still quarantined, held back or returning. | 5 of 1,000 | The check first waits for 5 s without a diagnosis or a rebalancing. |
| The store had a drain that was cancelled before a heartbeat told its node, or whose node had reloaded since. | 7 of 2,500, with the next | The store has the map version of the request. A node with a higher one would know of the drain. |
| The store listed dead incarnations, which lowered the rack limit until they were probed. | | Rebalancing waits until every node has reported or failed. |
| The store predated a drain, so the drained node got slots again. | 19 of 7,000, with the next | The same version decides in both directions. |
| Probably, in one seed: the plan used groups' stored members before their promises had corrected them. | | Rebalancing waits for those promises. |
| Dead incarnations from the store and from maps counted as short runs, so a running node was held back. | 1 of 9,000 | Only an incarnation that has reported in the term counts. |

Trusting only the nodes would need no stored version, but would forget the drain of an unreachable node at every new term.

## Planning

Choosing the best move among the groups that are idle at each tick lets a fast receiver overshoot and
give slots back. The controller instead plans to convergence whenever the set of nodes changes, and
then only paces that plan. The least loaded node is the natural heir of a failed node's slots, but
after a crash and restart that is the one empty node, which would read k times its memory alone. The
limit of four times the proportional share spreads that repair over about 80 nodes, at the price of
moving the chunks back afterwards.
