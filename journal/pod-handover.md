# Keeping memory when a pod is replaced

**Problem.** A node's memory is private, and its keeper ends with the container. Every pod of a rollout therefore started empty, at [178 s or more each](readiness.md), or 10 hours for 200 nodes.

## Where the memory waits

Only the last design was built. The others were rejected by reasoning, from two facts. A page stays charged to the cgroup that first touched it. The scheduler adds the requests of all pods on a host, terminating ones included.

| design | charged to | the scheduler must reserve | the node is down for | why not |
| --- | --- | --- | --- | --- |
| Serve from a file on a host tmpfs | the first pod's cgroup, after its removal too, so no limit or eviction rule sees it | one node | the pod's restart | [No huge pages, and zero-copy sends see reused pages](bugs/memory-lost-with-keeper.md). `/dev/shm` has half of the RAM by default. The file outlives a removed node. |
| The same on hugetlbfs | the same, in the hugetlb controller | huge pages that each host sets aside at boot | the same | A deleted pod's pages look free to the scheduler. The node can return no memory to the host. |
| At SIGTERM, copy to a memfd that a small keeper pod holds | the old cgroup, then the new one | one node | a copy of 96 GB, the image pull and the restart | At about 30 s a node, 30 minutes need more than m nodes down at once. Repair starts after 2 s. A missing image stops nodes. |
| A permanent pod that executes each new image's program | that pod | one node | a reload | It replaces no pod, so the base image, limits and mounts never change. |
| A surge pod takes over from the old pod's keeper | whichever pod has the region | two nodes, or one with a reservation pod | about a reload | Chosen. |

The surge reuses the keeper's protocol unchanged, over socket paths instead of abstract names. Memory is always some running container's, so it returns to the host without any cleanup. The old pod serves until the new one has been pulled, started and accepted by a controller.

Its price is the request. A second full request would need hosts of twice the size, so an idle pod holds it. The node then uses more than its own request, which puts it first in the kubelet's eviction order; `system-node-critical` takes it out again.
A pod that lowers its own request in place would avoid that, but needs a recent Kubernetes and permission to patch pods.

## What the DaemonSet controller does

From its source, and then confirmed against the real controller manager:

- With `maxSurge`, it replaces a deleted pod while that is still terminating. So a node waits for a standby after SIGTERM, before it drains.
- It deletes an old pod as soon as that is not ready. If the old pod became unready at the handover, nothing would hold back a rollout whose new pods never become ready. So the old pod stays ready, as a standby.
- The kubelet restarts a container that exits. An old pod that exited would take the node back.
- `kubectl drain` skips a DaemonSet's pods, so no budget on them paces an upgrade of the hosts. The reservation pods are evictable, and ready while their host's node is.

The standby gives a rollback for nothing: whenever the lock is free, the remaining pod takes it, and reads the keepers of both.

## Turns

`maxSurge` picks arbitrary hosts. Any three of 200 nodes share 0.44 of 1,024 groups, so many simultaneous handovers would exceed m, and each is a new incarnation that lacks its records. Keeping the incarnation at a new address would avoid that, but every configuration names members by address.
So nodes take turns through the claims of a [mass stop](mass-stop.md). Only the switch is serial. The copy, which takes a hundred times longer, overlaps on all surge hosts.

A turn needs a margin of one chunk, not a healthy cluster, because with 1% of the nodes paused that never occurs.

## Limits of the speed

[The guide](../docs/kubernetes.md#measurements) has the runs. The rollout extrapolates to 23 minutes, 26 times less than before.

- **The copy** ran at 0.62 GB/s. It is paced, to leave the event loop to requests, and overlaps on 30 hosts.
- **A turn** took 5 s with 2,000 records on a node and 5.2 s with 260,000. So it is not the state transfer, but the controller's pace of 40 to 320 changes a second, for 328 groups. With 1,024 groups on each of 12 nodes, on a loaded machine, it took 7.6 s. Among 200 nodes, two sometimes passed within a second, which gave 3.1 s.
- A faster pace for inherited slots would shorten the turns, but gains nothing unless `maxSurge` rises too. That was left at 15%, because a forced deletion of the old pods loses the chunks that have not moved.

**Wrong guess:** that the pause of a reload, 1.4 us for each record, would limit the turns. It is under a tenth of one.

## Failures found

| found by | failure | fix |
| --- | --- | --- |
| the test of a rollback | A node that got SIGTERM within 40 ms of its start had only inherited chunks and no group. It drained without waiting for the standby, and lost its memory. | Inherited chunks count as groups. |
| the rollout test | With `minReadySeconds: 10`, the last old pod stayed for 3 minutes, until an edit of the DaemonSet. The likely cause is that the controller keeps only the earliest of its delayed requeues. | No `minReadySeconds`. A pod is ready only after its memory has moved anyway. |
