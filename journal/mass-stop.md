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

## Stopping everything

Treating SIGTERM of all nodes as a request to discard the cache was rejected: a configuration tool that
restarts every machine at once sends exactly that. `stripecache shutdown` goes directly to the nodes, so it
works without a controller.
