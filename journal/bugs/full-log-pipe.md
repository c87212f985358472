# A full log pipe stopped a daemon

**Symptom.** While a container runtime's log reader was stalled, one warning blocked a node's event loop in `write`. Four such nodes of seven failed gets.

**Fix.** A thread writes the lines. Up to 1 MiB wait for it, and further lines are dropped, counted in `dropped_log_lines_total`, and reported in the
next line that fits. The caller waits up to 50 ms for its line, so a crash, SIGKILL or reload normally loses none, and a line precedes its effects. After one
timeout nobody waits for 10 s, or while older lines are queued, so a slow reader costs at most 0.5% of the time. A failed check and an exit message wait 1 s
for space. A backtrace and an uncaught exception end by an alarm after 3 s.

**Rejected.**

| option | why not |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag belongs to the open file, which the parent and other processes share. |
| Opening `/proc/self/fd/2` again | Fails for journald's socket and for a pipe of another user, and does nothing for a stalled disk. |
| `poll` before each write | Another writer can take the last slot. It remains the fallback of a daemon that has no thread. |
| spdlog's asynchronous logger | Its pool joins a blocked thread at exit, and a crash loses the last lines even with a healthy reader. |

**Limit.** A reload during a stall loses the queued lines without counting them.

**Tests.** `test_restricted_hosts.py`.
