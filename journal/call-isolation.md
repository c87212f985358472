# Isolating calls from each other

## Problem

In release 0.2.0, one call could change the result of another, or be changed by its own caller:

| case | cause |
| --- | --- |
| A gateway `SET` whose client had timed out overrode that client's later write in 15 of 24 tries. | A queued set reserves its version only when its turn comes. |
| A source that changed during a set gave wrong bytes at other offsets, or parity that contradicted the data. | The codec, the checksums and the encoder each read the caller's memory. |
| A get returned what another caller had written to its own buffer. | A follower copied the leader's buffer without a checksum. |
| After one pause, gets with a deadline never finished. | Cancelling the leader discarded the transfer. |
| A started set was refused beside 150,000 small ones. | The scheduler visited only its first 256 entries. |
| 1,000 range reads of 4 KiB took 2 GiB. | Each allocated the stored size of the whole value. |

## Abandoned writes

| option | assessment |
| --- | --- |
| Reserve the version on arrival | A checkpoint fences it during a long wait, and a second reservation has the same fault. The request can also wait in the socket. |
| Cancel when a poll sees the disconnection | The reservation can fall between the disconnection and the poll. |
| Refuse a write after the end of the input | Correct, but breaks clients that close their sending side and then read, such as `socat`. |
| Probe such a connection with urgent data | A second urgent byte can put the first into the stream. |
| Check the connection after each reservation, and probe with the first byte of the reply | Chosen at first, for connections whose input had ended. [It was not enough](bugs/gateway-close-behind-pipeline.md). |

A client that is connected after the reservation starts any later write after it, so that write gets a higher version. `Call::Cancel` uses the same check.

## Changing sources

| option | assessment |
| --- | --- |
| Copy the whole value first | Always succeeds, but a set of 1 GiB would need 1.3 GiB instead of 0.3, and one more pass over memory. |
| Copy 4 KiB of each chunk into the cache, and derive checksums and parity from the copy | Chosen. The upload still reads the source, so a change fails the member's checksum. The writer then checks the part itself, and refuses the set at once instead of retrying. |

Compression copies each 128 KiB block first. With one byte changing every 4 ms, 893 of 1,000 sets of 1 MiB were saved, and all survived a repair.

## Cancellation

A `Cancel` that waits for the loop would deadlock a caller that holds a mutex which its callback takes. Each access to a caller's buffer therefore holds a shared lock of that call, and `Cancel` takes it exclusively. No lock stops the kernel from reading pages that it has by reference, so the caller's memory is no longer sent that way, even on loopback.

## Shared transfers

A transfer into private memory would survive any cancellation, but the first get cannot know that a second will come, so either every get pays for a copy or two gets transfer twice. Followers instead copy blocks as they arrive, and compute checksums from their own copy. If the object's checksum then fails, the follower starts again alone.

## Gateway memory

Giving the client a fixed share of `--memory` would leave too little for replies beside two queued pipelines. Each command instead reserves its working memory. A buffer is allocated only while that memory is free too, so the latest command can always finish. With 100 clients and `--memory 64MiB`, the peak was still 138 MB: `malloc` kept freed blocks (26 MB), and every thread that had driven the loop kept a staging buffer.

After those were fixed, and with I/O threads and pooled codec contexts, the peak was 110 to 119 MB. Limiting the pool's used and free blocks together, pooling from 32 KiB, and two `malloc` arenas each gained 5 MB or less. The heap of the client's threads takes 35 to 50 MB, which a limit of 64 MiB cannot spare. The gateway now sets 48 MiB aside, and less below 144 MiB. At 144 MiB the whole process peaked at 134 MiB, so the test moved to that limit.
