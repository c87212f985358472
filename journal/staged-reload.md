# Staged reloads

The documented upgrade sent SIGHUP to every node in a loop, and `systemctl reload` succeeded once the signal was
sent. A program that passed its trial and then aborted reached the whole cluster. The options were compared by
their behavior, not measured.

| question | rejected | chosen |
| --- | --- | --- |
| Who drives it? | The controller: it would need stored progress and a rule for a change of leader, and a reload may be what corrects `--controllers`. | The command. Interrupting it stops the reload. |
| What is a stage? | A whole rack: with few racks it has more than m holders of a group, and without racks it is one node. | Nodes of one rack, up to the redundancy of each group. |
| What shows a finished reload? | The release number, which a new configuration does not change. | A random id for each execution. It also makes the request idempotent, since the exec can lose the reply. |
| How does the unit learn the result? | `sd_notify`, which has no message for a failed reload. | `ExecReload` asks the node, with the secret from its configuration file. |

Every stage also polls the nodes of all earlier stages, so a program that aborts after the observation time still
stops the remaining ones.
