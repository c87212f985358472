# A keeper that was stopped for 30 s cost the node its memory

**Found by** an independent tester (a model), operator's tools. With SIGSTOP of the keepers of 4 of 7 nodes and a reload, the
nodes waited for 30 s, started empty and told the keepers to exit. Every object was lost.

**Cause.** The node noticed only its keeper's exit, and its successor took silence for a failure.

**Fix.** A running node sends its stopped keeper SIGCONT. A successor waits without a limit and logs what it waits for; a
keeper that loops still ends by its own alarm. A keeper serves a waiting successor even if its retention has passed. The node,
not the keeper, now records when it last ran, so a stopped keeper cannot make an outage look shorter.

**Cost.** A node whose earlier keeper stays stopped does not serve until that keeper is continued or killed. The first
version also ignored SIGTERM and SIGINT meanwhile; they now end the process within 10 s.

**Tests.** `test_node_continues_its_stopped_keeper`, `test_successor_waits_for_a_stopped_keeper`, `test_signal_ends_the_wait_for_a_stopped_keeper`.
