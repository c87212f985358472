# Independent check of zones and scale

A model that wrote none of the code checked zones, map distribution, listings, parked connections and the TLS record layer, between `866adb6a` and `ce57d59d`.
It found no lost, stale or wrong value, and two hangs of client processes. Both are fixed, and release 0.3.1 has the code of both:

- [Destroying a client after a call waited for a connection](bugs/client-destruction-hangs.md).
- [A fork during a first column read](bugs/fork-during-column-read.md).

## Method

The recorder of the [host cache's check](independent-check-0.4.0-host-cache.md) logs every call of real client processes. Each word of a value identifies its set. Values have 0.3 to 64 MB.
The daemons run in three network namespaces, and the clients in a fourth, behind a `tbf` link of 4 Gbit/s, so gets decode from parity holders. Clients fork, run with and without the host cache, and
three or four of them have `ulimit -n 48`. Every run also plants violations in its record, which the checker must report. The machine's load was 40 to 250, so times mean little.

| promise | check of the record |
| --- | --- |
| P1, P2: exact bytes, nothing stale or mixed | Every word is verified, and each key's history is linearizable. |
| P3, and every get hits while a zone is lost | No get fails, and each miss has a delete or an expiry. In a full cache, misses are allowed, but none is `lost`. |
| 99.9% of sets are saved | No set fails, except inside a zone that is cut off. |
| P4: a refused set has no effect | No get returns its value. |
| Clients in a zone that is cut off fail | One runs there. Its calls are `unavailable` or refused, and its hits are part of the history. |
| Another zone may fail once `status` says so | The next zone fails at that moment. |
| A listing reflects every earlier write, in order, and is never partial | Keys have one writer each. A listing has each key that is certainly present, and none that is certainly absent. It uses pages and both delimiters, beside prefix deletes and a new directory every 2 s. |
| A cluster with zones refuses a client of 0.3.1 | The error names the reason. |

## Results

Each row is one run with no violation. Except in the last row, a killed node loses its memory. The only controller is in one of the zones, and fails with it. An outage lasts 4 to 28 s.

| cluster | faults | gets | sets saved | listings |
| --- | --- | --- | --- | --- |
| 18 nodes, 3 zones, TLS | one zone cut off, the next killed, the third paused | 9,601 | 1,401 | 3,146 |
| the same | four zones killed in turn | 15,214 | 2,508 | 5,210 |
| the same, full, 1,011 evictions | paused, killed, cut off | 9,243 | 3,192 | |
| full and without TLS, 728 evictions | killed, cut off | 8,364 | 2,632 | |
| 56 nodes that grow to 96, TLS | a distributor killed, another paused, the controller restarted, reloads, a drain | 4,814 | 629 | 704 |
| the same, with half of the nodes and two clients of 0.3.1 | the same, then `reload` and `upgrade finalize` | 10,734 | 1,543 | 461 |

Zone tolerance returned 7 to 20 s after a heal, and once after 43 s. A few clients counted `net.protocol_error`. Each logged case was a frame that a killed peer had truncated, and none a failed TLS record.

In one run, all daemons shared one scheduling group at load 250, and the controller got 3 s of CPU time in 150 s. The answers were right, but the growth had not finished after two minutes.

Not checked: four or more zones, uneven zones, `enable-zones` under load, `declare-dead --zone`, one more failure during an outage, replicated controllers, 4,096 groups, the paced replacement of a rack, and listings in a full cache.

## The record layer

This is a reading against RFC 8446, sections 5 and 4.6.3, and no audit.

| subject | finding |
| --- | --- |
| nonces | The IV is XORed with the sequence number, which restarts only with a new key. The first record can have number 0 only because OpenSSL sends no ticket. Nothing but `SSL_CTX_set_num_tickets(0)` ensures that. |
| limits | The sender changes keys after 2^22 records, and overshoots by one batch at most. |
| KeyUpdate | It must end its record, and may be split. A requested update precedes the next data. |
| padding, lengths | Padding is removed after the tag's check. A record of only zeros, a short one and an oversized one are fatal. |
| unverified plain text | It is written to the caller's buffer, but counted only after the tag's check, and zeroed on failure. |
| partial writes | Unsent ciphertext is kept, and never encrypted again. |
| fork | A child closes the descriptors, and never uses or destroys the inherited streams, so it cannot reuse a nonce. |
| deviations, all harmless | An invalid `request_update` gets `unexpected_message` instead of `illegal_parameter`. An alert of the wrong size ends the connection without `decode_error`. An alert may interrupt a split handshake message. A negotiated `max_fragment_length` limits only what is sent. The end of TCP looks like `close_notify`, so the protocols above must detect truncation. |

`openssl s_client` and Python's `ssl` passed all 22 exchanges with a Redis gateway: the three suites, each with both kinds of KeyUpdate; padding; records of 512 bytes and of 1 to 3 bytes; a HelloRetryRequest;
64 MB; a reader with a 4 kB buffer; `close_notify`; a truncated set, which had no effect; and TLS 1.2, which was refused.

## Changed tests

No fault test since `aea7458d` was deleted or had a limit loosened.

| change | strictness |
| --- | --- |
| `test_abandoned_write_does_not_override_its_successor` waits for the connection count | Equal. The count falls only after the handler has returned, and the test first requires that it is 1. |
| `has_tombstone`, `unknown_group_count`, the filters for map deltas, `ResetClockTest` | Equal or stricter. |
| `CheckBalance` compares nodes within each zone | Equal without zones. **Weaker in the quarter of the seeds that have zones:** nothing compares the zones, not even with two, where slots should follow memory alone. |
| Half of the simulator's abandoned writes now reach a deadline | The same checks, but **half as many writers crash** in a seed. |
| Every seed sets `map_block_size = 5` and `max_direct_map_change_count = 0` | The same checks, but with more than five nodes, **fewer map updates take the direct path** that small clusters use. |
| Two tests of TLS connections have `stall_timeout = 1h` | They no longer fail on a slow handshake, which is not their subject. |
| `WorkPriorityTest` | Its bounds follow the new aging rule: a changed specification. |

## After the last fix

The four scenarios ran again on the final product code: 31,577 gets, 5,247 saved sets and 5,212 listings, with no wrong, stale or lost answer. **One scenario still failed.** A worker with a limit of 48 descriptors could not open a
file of its own. It had 13 open without any client, and calls may use 32 at any limit. That is documented, but it leaves such a program almost none. It was not run again, and nothing was changed.
