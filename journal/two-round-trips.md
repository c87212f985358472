# A set in two round trips

## Problem

A set reserved, uploaded and committed. The reservation only confirms a version that the writer has already chosen, and nearly always succeeds.

## Protocol

The upload now runs during the reservation. `spec/checkpoint.pml` and `spec/creation.pml` have that order.

| question | answer |
| --- | --- |
| An upload overtakes the reservation, and raises the clock to the proposal. | An equal clock is no conflict, because the writer id is unique. A creation's id is not drawn for each write, so it keeps the old order. |
| Can a second round keep the chunks? | No. They carry the lower version, and a checkpoint between the two drops them: `KEEP_STRIPE_AFTER_SECOND_ROUND`. The new stripe uploads during the second round, whose version is final. |
| Does a successful upload replace the reservation? | No. An upload passes any clock above the fence: `IGNORE_CLOCKS_AFTER_UPLOAD`. |
| Can the commit travel with the upload? | No. A reader could then see a record whose other chunks never arrive. |

Two mistakes showed only in tests. The encoder's progress counted as the cluster's, so a set in a known outage took its whole timeout. And a
cancelled set had relied on wrong parity checksums to end, which it no longer had, since the parity was encoded before the cancellation.

## When to send at once

Bytes that are sent before their admission are wasted in a [burst](write-bursts.md), and no client knows that one is starting.

| option | verdict |
| --- | --- |
| Always. | Not built. A value below the window is sent twice. |
| Unless the last set met a full node. | Not built. The first set of each process in a burst is sent twice. |
| **A credit: the node's free memory divided by its writers.** | Chosen. In `WriteBurstTest`, clients that each hold a credit send at most 1.25 times their bytes. |

A node needs no table of clients. Each client marks one reservation in 10 minutes, so a node counts as many marks as it would get chunks if all
writers began at once. By calculation, a full 96 GB node among 200 gives each of 3,000 writers 2 MB. A larger chunk belongs to a set of over eight windows, which may waste one.

Without a credit, the claims run during the reservation, so the set takes three round trips, as before, and 26 more messages.

A clock that is behind fails every proposal. After a second round, the next seven sets therefore only claim. Per-key clocks would avoid most such
rounds, but every transfer and checkpoint would have to carry them.

## Results

With a simulated round trip of 1 ms, a set of 5 MiB takes under 2.5 ms instead of under 3.5. In 1,309 sets at saturation on loopback, 28 claimed their memory, and 4 needed a second round.
