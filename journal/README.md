# Journal

Each file records one design decision: the problem, every option with its numbers, and the guesses that were wrong.
Figures date from the commit that added them; [docs/](../docs) describes the present. [bugs/](bugs) has one file for each defect.

## Protocol

- [The choice of m, N and Q](quorum-sizes.md)
- [Counterexamples that shaped the protocol](protocol-counterexamples.md)
- [Limits on the versions that clients send](request-validation.md)
- [Leases for get_or_compute](leases.md)
- [Exclusive creation](exclusive-creation.md)
- [Loss confirmation](loss-confirmation.md)
- [Which cluster a client uses](cluster-identity.md)
- [Listings whose cost follows the result](listing.md)

## Membership

- [Reconfiguration and reset](reconfiguration.md)
- [State files on nodes](node-state-files.md)
- [Failure detection](failure-detection.md)
- [Partial failures](partial-failures.md)
- [Absent nodes](absent-nodes.md)
- [The rack limit and capacity](rack-limit.md)
- [Surviving the loss of a zone](zones.md)
- [Map distribution](map-distribution.md)
- [The default group count](group-count.md)
- [SIGTERM of many nodes](mass-stop.md)
- [Splitting `NodeRegistry`](node-registry-split.md)

## Repair

- [Who finds and rebuilds missing chunks](repair.md)
- [Keeping repair out of the get tail](repair-pacing.md)
- [Which memory repair may take](repair-memory.md)
- [Repair in a full cache](repair-allowance.md)
- [Get latency while a rack is repaired](rack-repair.md)

## Node memory

- [Chunk allocator](allocator.md)
- [Eviction](eviction.md)
- [Write bursts](write-bursts.md)
- [Memory for the heap of a full node](heap-reserve.md)
- [Bounded callbacks](bounded-callbacks.md)
- [Spreading hot objects](hot-objects.md)
- [Spreading a broadcast](broadcast.md)
- [Quotas and reserves](quotas.md)

## Reloads and operation

- [Keeping memory across a reload or a crash](reload.md)
- [Keeping memory through failed successors](failed-successors.md)
- [Staged reloads](staged-reload.md)
- [Remembering why a key misses](miss-reasons.md)
- [`usage`, `top` and traces](diagnosis-commands.md)
- [The metrics endpoint](metrics-endpoint.md)
- [The local cluster and the command line](local-cluster.md)
- [What `/ready` means](readiness.md)
- [A node as a container's first process](container-first-process.md)
- [Keeping memory when a pod is replaced](pod-handover.md)
- [Dropping the releases before 0.3.1](dropping-old-releases.md)
- [Named tokens and the table of namespaces](named-tokens.md)

## Gets and sets

- [Choice of k by object size](stripe-width.md)
- [Coding chunks that are not in the cache](coding.md)
- [Compression: block size, filters and codecs](compression.md)
- [Straggler policy](straggler-policy.md)
- [Waiting for the slowest holder](slowest-holder.md)
- [Transfer scheduling](transfer-scheduling.md)
- [One schedule for a host](host-schedule.md)
- [Stalls, slow senders and long paths](stalls-and-long-paths.md)
- [A window that covers processing](processing-allowance.md)
- [The messages of a get](get-messages.md)
- [One copy of each value for a host](host-cache.md), and [its measurements](host-cache-measurements.md)
- [Deadlines and overload](deadlines.md)
- [Set pipeline](set-pipeline.md)
- [A set in two round trips](two-round-trips.md)
- [The cost of a set](cost-of-a-set.md)
- [Slow and distant links](slow-and-distant-links.md)
- [Transport](transport.md)
- [TLS](tls.md)
- [Connections beyond the descriptor limit](connection-limit.md)
- [Client threading](client-threading.md)
- [Isolating calls from each other](call-isolation.md)
- [One owner for each connection](connection-ownership.md)
- [The CPU time of a message](cpu-per-message.md)

## Interfaces

- [Formats of Python objects](python-object-formats.md)
- [A wheel that installs anywhere](python-wheel.md)
- [Keys of memoized calls](memoize-keys.md)
- [Datasets that lose parts](dataset-losses.md)
- [Ordering a write against a reset without clocks](reset-order.md)
- [Snapshots](snapshots.md)
- [Reading datasets through libraries](dataset-read-speed.md)
- [Dataclasses without pickle, and joblib](records-and-joblib.md)
- [One copy of the rules for lost files](dataset-rules.md)
- [Gateway: threads and large replies](gateway.md)
- [The S3 gateway](s3-gateway.md)
- [Speed of the command line](command-line-speed.md)
- [The files of a memoized call](memoize-file-inputs.md)
- [Which dataset and gateway limits remain](dataset-limits.md)

## Checks

- [The conditions of the checks](standard-conditions.md)
- [Which misses the checks accept](miss-justification.md)
- [Checks that were weaker than their promise](weakened-checks.md)
- [Defects that the checks found](defects-found-by-checks.md)
- [A mutation was no longer detected](undetected-mutation.md)
- [The simulator did not recognize a repeated proposal](simulator-repeated-proposal.md)
- [The simulator counted records that a justified reset had discarded](simulator-reset-acceptance.md)
- [The simulator judged a move by the sizes at other times](simulator-sizes-at-a-move.md)
- [A rebalance exceeded the simulator's limit](simulator-slow-rebalance.md)
- [The duration of CI](ci-time.md)
- [Independent check of repair, creation and listing before 0.4.0](independent-check-0.4.0-repair-and-listing.md)
- [Independent check of TLS and the S3 gateway](independent-check-0.4.0-tls-and-s3.md)
- [Independent check of the host cache before 0.4.0](independent-check-0.4.0-host-cache.md)
- [Independent check of zones and scale](independent-check-0.4.0-zones-and-scale.md)
- [Independent check of snapshots, pod replacement and diagnosis before 0.4.0](independent-check-0.4.0-snapshots-pods-diagnosis.md)

## Measurements

- [Emulating network links on one machine](network-model.md)
- [A load generator that is fair to every backend](benchmark-fairness.md)
- [Generating and checking benchmark values](benchmark-values.md)
- [Loopback benchmarks of release 0.1.0](loopback-benchmarks-0.1.0.md)
- [Measurements of release 0.1.0](measurements-0.1.0.md)
- [Measurements of release 0.2.0](measurements-0.2.0.md)
- [Separate machines before the host's schedule](multi-machine-0.2.0.md)
- [Measurements of release 0.3.0](measurements-0.3.0.md)
- [Measurements of release 0.4.0](measurements-0.4.0.md)
- [Where the time goes on 200 machines](where-the-time-goes.md)
