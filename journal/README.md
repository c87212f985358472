# Journal

Each line below names a design decision and its outcome. Its file has the problem, every option with its numbers, and the guesses that were wrong. The last two sections list results instead.
Figures date from the commit that added them; [docs/](../docs) describes the present. [bugs/](bugs) has one file for each defect, and [experiments/](../experiments) the code of options that lost.

## Protocol

- [The choice of m, N and Q](quorum-sizes.md): m = 3, N = 16 and Q = 10, from the calculated odds of pauses and deaths.
- [Counterexamples that shaped the protocol](protocol-counterexamples.md): Each execution that broke the first draft became a rule and a test.
- [Limits on the versions that clients send](request-validation.md): A request raises a clock freely up to 2^62, and then by at most 1,024.
- [Leases for get_or_compute](leases.md): Only members that granted the lease before the computation can accept its result.
- [Exclusive creation](exclusive-creation.md): A creator waits until any earlier pending write is decided.
- [Loss confirmation](loss-confirmation.md): A get reports `lost` only after a quorum of members has probed the holders.
- [Which cluster a client uses](cluster-identity.md): A client asks every seed, and fails if they serve two clusters.
- [Listings whose cost follows the result](listing.md): One request to each node for all its groups, with a Bloom filter of directories.

## Membership

- [Reconfiguration and reset](reconfiguration.md): Only a new member copies the records, from S members. A reset raises the generation by a random step.
- [State files on nodes](node-state-files.md): Nodes keep their promises and configurations on disk, like Paxos acceptors.
- [Failure detection](failure-detection.md): Slots move after 8.5 s of silence, more slowly while many nodes are silent, and probes go through peers.
- [Partial failures](partial-failures.md): Each node pings five others, and a slow or cut-off node is quarantined.
- [Absent nodes](absent-nodes.md): A silent node stays a chunk source until it is released or proven dead.
- [The rack limit and capacity](rack-limit.md): The limit rises if it would overload a node by more than an eighth.
- [Surviving the loss of a zone](zones.md): At most m chunks in a zone, which gives k = 6 and 1.5x for three zones.
- [Map distribution](map-distribution.md): Changes travel as deltas, and one node of 64 forwards them.
- [The default group count](group-count.md): One group for each MB of the smallest node, from 1,024 to 4,096.
- [SIGTERM of many nodes](mass-stop.md): Stopping nodes take turns through claims, without the controller.
- [Splitting `NodeRegistry`](node-registry-split.md): Separate classes store nodes, detect failures, and track drains and declarations.

## Repair

- [Who finds and rebuilds missing chunks](repair.md): One member surveys the group, and the future holder reads.
- [Keeping repair out of the get tail](repair-pacing.md): Small tasks start together and share messages.
- [Which memory repair may take](repair-memory.md): Free memory for a node that may return, which gets its former slots back.
- [Repair in a full cache](repair-allowance.md): Repair may evict what the writes would evict within 10 minutes.
- [Get latency while a rack is repaired](rack-repair.md): Replacements create work at most 8 times as fast as the nodes repair.
- [What a lost rack and joining nodes cost](membership-change-cost.md): Repair and the controller batch their messages; the rest is a wait for cores.
- [Get latency under combined faults](combined-faults.md): A get without a spare chunk requests one at once, and one slow holder does not raise the reply timeout.

## Node memory

- [Chunk allocator](allocator.md): Extents with compaction, and no size classes.
- [Eviction](eviction.md): The lowest learned hit rate x recompute cost / size goes first.
- [Write bursts](write-bursts.md): An upload claims its memory and waits in a queue. In a burst, unread objects go in the order of their use.
- [Memory for the heap of a full node](heap-reserve.md): Writes fill a node to a fixed distance below a moving average of its limit.
- [Bounded callbacks](bounded-callbacks.md): One summary for each 128 keys lets background work skip rows.
- [Spreading hot objects](hot-objects.md): Holders redirect readers to replicas, weighted by each replica's load.
- [Spreading a broadcast](broadcast.md): The read that causes a burst detects it, and about four sliced copies serve it.
- [Quotas and reserves](quotas.md): Nodes count records, the controller sums them, and eviction chooses the namespace first.

## Reloads and operation

- [Keeping memory across a reload or a crash](reload.md): A keeper process shares the address space, and hands it over region by region.
- [Keeping memory through failed successors](failed-successors.md): Every keeper listens until it is empty, and a starting node asks all of them.
- [Staged reloads](staged-reload.md): The command drives the stages, each within one rack and the groups' redundancy.
- [A node as a container's first process](container-first-process.md): It runs the node as its child, and restarts it.
- [Keeping memory when a pod is replaced](pod-handover.md): A surge pod takes over from the old pod's keeper.
- [What `/ready` means](readiness.md): Every group has passed one survey since the process started.
- [Dropping the releases before 0.3.1](dropping-old-releases.md): A running older cluster is refused, and a stopped one is migrated.
- [Remembering why a key misses](miss-reasons.md): A few members remember each removal in a small table.
- [`usage`, `top` and traces](diagnosis-commands.md): Nodes sum and count only while somebody asks.
- [The metrics endpoint](metrics-endpoint.md): libevent's `evhttp`, which bounds what a peer can send.
- [The local cluster and the command line](local-cluster.md): Blocks of ports below the ephemeral range, so a node can restart at its address.

## Security

- [Named tokens and the table of namespaces](named-tokens.md): Every daemon merges one table, which has no holder's secret.
- [TLS](tls.md): Any certificate, with the token proofs bound to the connection; an own record layer; a pre-shared key.

## Coding and sets

- [Choice of k by object size](stripe-width.md): k is the size divided by 512 KiB, from 4 to 10.
- [Coding chunks that are not in the cache](coding.md): Short steps with prefetching.
- [Compression: block size, filters and codecs](compression.md): Blocks of 128 KiB, a filter chosen from a sample, and zstd or LZ4.
- [Set pipeline](set-pipeline.md): Chunks travel in acknowledged parts, while later ones are encoded.
- [A set in two round trips](two-round-trips.md): The upload runs during the reservation, within a credit of free memory.
- [The cost of a set](cost-of-a-set.md): The encoder prefetches. The targets against memcached stay missed.

## Gets

- [Straggler policy](straggler-policy.md): Read k+2 small chunks, and hedge on late replies.
- [Waiting for the slowest holder](slowest-holder.md): Each request goes to the least busy of all k+m holders.
- [Transfer scheduling](transfer-scheduling.md): The client requests blocks within a window, shortest get first.
- [One schedule for a host](host-schedule.md): Processes share one order and window through a System V segment.
- [Stalls, slow senders and long paths](stalls-and-long-paths.md): The window grows while the link idles although the window is full.
- [A window that covers processing](processing-allowance.md): The window grows by up to 768 KiB for decryption and busy cores.
- [The window with TLS](tls-window.md): It grows by 384 KiB more, and a frame is decrypted while it arrives.
- [Slow and distant links](slow-and-distant-links.md): Sets avoid a node whose uploads are late, and distant readers send smaller bursts.
- [The messages of a get](get-messages.md): Only a lone get uses larger requests, and notices share packets.
- [One copy of each value for a host](host-cache.md): One `memfd` supplies the bytes, and every get still asks a quorum.
- [Deadlines and overload](deadlines.md): A client admits only the calls that can finish, newest first.

## Threads and connections

- [Transport](transport.md): epoll with CUBIC, zero-copy sends and staged receives.
- [Client threading](client-threading.md): One event loop for a process, which callers and up to eight threads drive.
- [One owner for each connection](connection-ownership.md): Any thread runs the next iteration or transfer, and load adds loops.
- [Connections beyond the descriptor limit](connection-limit.md): Idle sockets are parked in a thread's own descriptor table.
- [Isolating calls from each other](call-isolation.md): A write commits only while its client is connected, and checksums and parity come from one copy of the source.
- [The CPU time of a message](cpu-per-message.md): Only savings that cost no latency were adopted. The CPU targets stay missed.

## Python and datasets

- [Formats of Python objects](python-object-formats.md): NPY, Arrow IPC and raw columns, so that a result is a view of the received bytes.
- [Dataclasses without pickle, and joblib](records-and-joblib.md): Fill a class that the reader has already loaded, without calling it.
- [A wheel that installs anywhere](python-wheel.md): Built for glibc 2.28, with static C++ libraries and bundled C libraries.
- [Keys of memoized calls](memoize-keys.md): Hash the loaded bytecode and all that it references, at each call.
- [The files of a memoized call](memoize-file-inputs.md): Observe the C library's file functions, and store the files as conditions of the result.
- [Datasets that lose parts](dataset-losses.md): Nodes remember the names of lost keys, and reading one raises.
- [One copy of the rules for lost files](dataset-rules.md): Blocking C++ functions serve the file system and the S3 gateway.
- [One time for writes and unnamed losses](cluster-clock.md): A cluster time runs on monotonic clocks and is never set back.
- [Ordering a write against a reset without clocks](reset-order.md): A record names the cluster map of its write.
- [Snapshots](snapshots.md): One write publishes a manifest, which every interface enforces.
- [Reading datasets through libraries](dataset-read-speed.md): One lookup for each open of a file.
- [Which dataset and gateway limits remain](dataset-limits.md): Only those that no design avoids, or that a local disk has too.

## Gateways and the command line

- [Gateway: threads and large replies](gateway.md): A thread for each connection. Only a slow reply is streamed.
- [The S3 gateway](s3-gateway.md): An executable of its own on Beast's parser, with keys derived from tokens.
- [Speed of the command line](command-line-speed.md): Load few libraries at the start, and write to pipes with `vmsplice`.

## Methods of checks and benchmarks

- [The conditions of the checks](standard-conditions.md): Full caches and slow repair, and every eviction needs an injected cause.
- [Which misses the checks accept](miss-justification.md): Only those that a ledger of the injected faults explains.
- [The duration of CI](ci-time.md): All stages run at once, and pytest distributes single tests.
- [Emulating network links on one machine](network-model.md): Network namespaces, veth pairs and `tbf`, equally for all backends.
- [A load generator that is fair to every backend](benchmark-fairness.md): Many client processes, each with its own share of the scheduler.
- [Generating and checking benchmark values](benchmark-values.md): A value is a window into one periodic sequence, with a trailer.

## Results of checks

- [Results of the long checks](long-checks.md)
- [Defects that the checks found](defects-found-by-checks.md)
- [The faults of release 0.3.1, run again](faults-of-0.3.1.md)
- [Checks that were weaker than their promise](weakened-checks.md)
- [A mutation was no longer detected](undetected-mutation.md)
- [The simulator did not recognize a repeated proposal](simulator-repeated-proposal.md)
- [The simulator counted records that a justified reset had discarded](simulator-reset-acceptance.md)
- [The simulator judged a move by the sizes at other times](simulator-sizes-at-a-move.md)
- [A rebalance exceeded the simulator's limit](simulator-slow-rebalance.md)
- [Independent check of the host cache before 0.4.0](independent-check-0.4.0-host-cache.md)
- [Independent check of repair, creation and listing before 0.4.0](independent-check-0.4.0-repair-and-listing.md)
- [Independent check of snapshots, pod replacement and diagnosis before 0.4.0](independent-check-0.4.0-snapshots-pods-diagnosis.md)
- [Independent check of TLS and the S3 gateway](independent-check-0.4.0-tls-and-s3.md)
- [Independent check of zones and scale](independent-check-0.4.0-zones-and-scale.md)
- [Independent check of release 0.4.0](independent-check-0.4.0-release.md)
- [Release checks of 0.4.0](release-0.4.0.md)

## Measurements

- [Loopback benchmarks of release 0.1.0](loopback-benchmarks-0.1.0.md)
- [Measurements of release 0.1.0](measurements-0.1.0.md)
- [Measurements of release 0.2.0](measurements-0.2.0.md)
- [Separate machines before the host's schedule](multi-machine-0.2.0.md)
- [Measurements of release 0.3.0](measurements-0.3.0.md)
- [Separate machines up to release 0.3.0](multi-machine-0.3.0.md)
- [Measurements of release 0.4.0](measurements-0.4.0.md)
- [Measurements of the host cache](host-cache-measurements.md)
- [Where the time goes on 200 machines](where-the-time-goes.md)
- [All failures at once, on separate machines](combined-faults-on-separate-machines.md)
