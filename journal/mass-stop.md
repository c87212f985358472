# SIGTERM of many nodes

SIGTERM of 8 of 16 nodes lost 39 to 78% of the objects, with exit code 0. The drain was refused, each node
saw that nothing was degraded, and all exited together. Without a controller, all exited after 15 s.

| option | result |
| --- | --- |
| the controller grants turns | Needs a second mechanism for when it is down, and a rule for a change of leader. Not built. |
| order stopping nodes by incarnation | Unsafe: a node that sorts first can be signalled just after another has decided to exit. |
| count every other stopping node as gone | Safe, but with more than m stopping nodes nobody exits. Used only for the exit code at the timeout. |
| set a claim, then read the peers' claims | Chosen. |

In one run on real processes, 8 of 16 nodes with 1,024 groups and 500 objects received SIGTERM together,
and each restarted when it had exited. Five took turns of 8 s. Enough nodes then remained, and the last
three drained in 34 s. None of 6,917 gets missed.

A turn lasts as long as the repair of one node. With much data, `--drain-timeout` can therefore end before
all turns have, and the remaining nodes exit with 3.

## Defects of the first check

50,000 simulator seeds found that the check accepted lossy exits in three ways:

- The surveying member left the group during the survey, and reported its now empty store.
- Objects that waited for `dead` nodes were ignored, although those nodes were only paused or firewalled.
- A member counted toward the quorum while its state transfer was still running.

After the fixes, 20,000 seeds lost no object.

A drained node that had just exited could also be chosen to replace a member. Denying slots to every stopping
node was too broad: in about 1 of 3,000 seeds, the redundancy that the exits waited for needed such a node.
It is now eligible while the drain is refused and a group still names it.

## Drains that are possible

Draining 20 of 40 nodes at once doubles the slots of the others, so a full cache evicts half of its
objects, even if the 20 are only restarting. With one turn for eight staying nodes, `ExitTest` sees a
remaining node go from 12 groups to at most 16. Turns alone would be worse for large nodes, whose drain
takes most of the timeout, so a node stops waiting in time.

## Stopping everything

Treating SIGTERM of all nodes as a request to discard the cache was rejected: a configuration tool that
restarts every machine at once sends exactly that. `stripecache shutdown` goes directly to the nodes, so it
works without a controller.

## Drains that lack memory or time

The turns above were only tested on nearly empty nodes. A node that is 85% full needs 218 s to copy its chunks.
Three times that exceeds the 300 s timeout, so no node waited. A restart of 16 of 32 nodes drained all 16 into
the other 16, which evicted 40% of the objects. Copies now use only free memory, and a node keeps its memory
across a restart, but such a drain would stall, and all 16 would exit at the timeout.

| option | result |
| --- | --- |
| never drain on SIGTERM | The simplest, but each reboot then costs redundancy, and many machines that stop for good wait for one repair each. Not built. |
| always wait for a turn to drain | One round of drains fits in the timeout. Stopping 50 of 200 half-full nodes, which can all drain at once, would leave 31 undrained. Not built. |
| drain, and give up on a stall | It first fills the other nodes and moves slots that must move back. A source also cannot see progress, since its groups are released at the end. Not built. |
| estimate whether the chunks fit | Chosen. The node counts its stopping peers, and assumes that the others are as full as itself, so it needs no controller. |

Giving up for lack of memory is final. Otherwise the last nodes of a mass restart would each start a drain of
minutes, when their turn to exit is seconds away.
