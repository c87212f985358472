# The local cluster and the command line

The stand-in must start 1,000 processes without root, restart a node at its own address, and coexist with other clusters on the machine.

## Ports

| option | problem | result |
| --- | --- | --- |
| Port 0, chosen by the kernel | The port is in the ephemeral range, so an outgoing connection or another cluster can take it while the node is dead. | Not built. |
| One address in 127.0.0.0/8 for each cluster | No conflicts, but tools that take only a port, such as `redis-cli -p`, connect to 127.0.0.1. | Not built. |
| Blocks of 32 ports below the ephemeral range | A cluster in which every daemon of a block is dead can lose that block. `restart` then names the port. | Chosen. |

## Process ownership

There is no supervisor, because it would be one more process that a fault test can break. `cluster.json` records each PID with the boot id and the start time, and signals go through a pidfd that is opened before the comparison.

Three first attempts were wrong:

- Isolation was planned as SIGUSR1 and healing as SIGUSR2. Two signals that are pending at once, as on a paused node, are not handled in the order in which they were sent. The state is now a file, and one signal makes the daemon read it.
- `cluster down` returned when the processes had exited, but `ps` still listed them until init reaped them, up to 2 s later. It now waits for that, for at most 3 s.
- `cluster up` removed the files of a stopped cluster, and with them the directory that it had just locked. A test found it.

One run with 1,000 nodes of 64 MB and a round trip of 0.5 ms, on 32 cores with a load average of 70 from other work:

| step | result |
| --- | --- |
| `cluster up` | 4.2 s |
| `status` | 0.37 s |
| `status` with three nodes and the controller paused | 0.97 s |
| Pss of one empty node | 2.5 MB |

## Process start

CPU time and private memory of an empty `main`, by the shared libraries that it loads (mean of 100 runs, same loaded machine):

| libraries | CPU | private memory |
| --- | --- | --- |
| libstdc++ | 3.5 ms | 0.20 MB |
| and libcrypto | 9.5 ms | 0.61 MB |
| all that the program needs except cpp-httplib | 12.7 ms | 0.78 MB |
| `stripecache --version` | 17.9 ms | |

Dynamic linking is most of the start time. Debian has no static ISA-L, fmt or spdlog, and a second program without the etcd client would save only about 5 ms, so there is still one program. [Speed of the command line](command-line-speed.md) has the later changes that removed most of these libraries.

## The demo's memory figure

The first demo divided the growth of Pss by the size of its one file, and printed 1.8x for a stripe of 1.3x. Two effects caused that. A set on a busy machine also uploads to spares, which free their copies about a second later. Each node also rounds its first 6.4 MB chunk up to 2 MiB pages. The demo now stores 1 GB and waits for the copies to be freed, and measures 1.38x for the whole processes.

## Build time

A precompiled header of the standard library, Abseil and fmt reduced the compile time of four typical files from 24.3 s to 19.4 s. It would need separate handling for ccache and clang-tidy, so it was not adopted. `make build` and `make demo` compile only the product instead.
