# State files on nodes

## The problem

S members can change a group without the others, which is what lets it survive 9 dead of 16. A new term
that finds those S dead therefore cannot know whether the group has moved on. With nodes that forgot
everything at a restart, the controller asked every node that it knew and then reset the group. Scripts
on real processes showed three results of that:

| script | before | with state files |
| --- | --- | --- |
| restart 7 of 16 nodes and the controller | every group emptied | all 168 objects with at most 3 failed holders hit |
| restart the first 7 nodes on an old store, while 16 later ones are cut off | stale reads | 0 of 60; sets beside the controller are refused until the heal |
| kill 16 nodes and restart 15 | every group unavailable until `declare-dead` | 40 of 40 sets saved |

## Options

Only the last was built. The others were rejected by reasoning.

| option | problem |
| --- | --- |
| Require Q members to know each change | No disk is needed, but a group with 7 lost machines waits for an operator. Nearly every loss of 30 of 200 nodes has such a group. |
| Continue from S survivors if no live node knows a newer configuration | Stale values. With N = 4, {a,b,c,d} becomes {a,b,e,f} while c and d are cut off; a and b restart; c and d know of nothing. |
| Write each change to the controller's store first, and keep the highest revision in a file on each node | Changes stop while the store is down. A revision shows that the store is old, but not where the groups are, so a full restart on an old store needs an operator. |
| Keep the whole map in the file | Every change of a group would write about 45 bytes for each group of the cluster on 16 nodes. |
| Keep the promised term, and the configurations of the node's own groups | Chosen. It is the durable acceptor state of Paxos, so the usual argument applies to each group separately. |

## Wrong guesses

| guess | counterexample | rule |
| --- | --- | --- |
| Only changes need to be durable. | A reset moves the group to other nodes, which are cut off. A controller with an old store finds Q files that know nothing, and resets again. | Q witnesses accept a reset first, and later terms repeat it. |
| A missing file can count as one that knows nothing. | That is the old behavior, with its stale reads. | The file lists its incarnations. A node is a witness only for those. |
| A node can drop a group that it has left. | An old store still names the node, which then reports nothing newer. | The file keeps every group that the node has been in. |
| A term that is bound to a proposal with S dead members must reset. | Nine survivors have the records. | The change completes without the dead members, and the next one replaces them. |
| A promise need not be durable, since a reset is accepted by the incarnations that promised. | `spec/reset.pml` passes without it for two terms, and fails for three. | Promises are synced. |

## What remains

With S files lost, "these machines failed" and "these machines moved the group on, and then failed" give
the controller the same replies. Keeping the survivors' records could return a stale value, and a reset
could split the group, so the group waits for `declare-dead`, and is then emptied. A file that is rolled
back within one incarnation cannot be detected either. Waiting for half of the S members that would know
of a successor, instead of one, tolerates three such files of 16, and still lets a rack of three stay away.

A disk that stalls or turns read-only could be ignored after a timeout, but safety would then depend on
the timeout. The node instead stops answering the controller, which replaces it. A full disk costs nothing,
because the node can remove its file.
