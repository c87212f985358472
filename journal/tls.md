# TLS

## Problem

A capture showed keys, values and the table of tokens, and anyone on the path could relay a handshake. The targets were TLS 1.3 by default with no setup, a switch without a miss,
latencies within 10% of plain text, 25 Gbit/s in one process, and 32,000 client processes on a node for under 1% of 96 GB, all reconnecting within 30 s. [docs/tls.md](../docs/tls.md#cost) has the current figures.

## Who authenticates the server

| option | result |
| --- | --- |
| A cluster authority that a command creates | A new file on 3,000 clients, and an expiry date |
| The token as an external pre-shared key | Works for a file's token. For a named one, the holder could again pose as a server |
| **Any certificate, with both token proofs over the exporter (RFC 9266)** | No setup. The proofs existed, and gained 32 bytes of input |
| A constant, public pre-shared key instead of the unverified certificate | The same security, and it would skip the certificate, whose decoding is 16% of a cold `get` with OpenSSL 3.0. Not built: a key in the source invites a wrong reading in every review |

The holders of a file's token can still pose as servers to each other, and no protocol can change that: client and server hold the same secret. It needs a public key at the client.
Named tokens contain one, and a CA file is the other way. Nodes are not affected, since clients lack the node secret.

## Mixed releases without a downgrade

The first plan was an operator's step: set a permissive mode before the upgrade. But 0.3.1 rejects an unknown option, and a forgotten step would split the cluster.
A flag in the cluster map does not reach a client before its first connection, or a node before it finds a controller.

The handshake of 0.3.1 already has `feature_bits`, which both proofs cover and which it ignores. So a client tries TLS, and after a refusal reconnects with a fallback bit, as in RFC 7507.
A server that has TLS refuses the bit, and nobody between them can clear it. This needs no state, and clients follow a cluster with `off` by themselves.
Its price is a second TCP connection to each such server. Starting in plain text and upgrading would instead add a round trip to every TLS connection, and show the token's id.

A Redis client cannot be negotiated with, and sends its token first. So gateways refuse plain text by default, which is the one upgrade step.

## The stream

This section and the next three describe the first version, in which libssl also ran the records. [The last ones](#an-own-record-layer) replace parts of it.

A read that is short means a drained socket, and epoll knows nothing of bytes inside OpenSSL. A hook for "buffered input" would have touched every path that stops reading:
backpressure, the byte limit of a turn, the end of an iteration, and the gateway's waits. Instead the stream behaves like the socket.

- It reads with `MSG_PEEK`, and discards what OpenSSL consumed, except one byte while plain text is pending. That costs a second system call for each read of up to 256 KiB.
- Its BIO accepts everything, so `SSL_write` is never retried, and cancellation may replace any byte. While ciphertext is unsent, the last byte counts as unwritten, so the caller waits for `EPOLLOUT`.
  The peer cannot acknowledge that byte either, as its record is incomplete.
- `SO_MEMINFO` says how much to encrypt, so a slow reader leaves about one record in the node's memory, and not a batch.

The transport's threads were redesigned in the same hour, and needed no change for TLS. One trap remained: `SO_RCVLOWAT` must exclude the bytes that have left the socket.
The first version subtracted only an incomplete record. That held until a read could end inside a decrypted one, which would then have waited 1 s for the progress check.

A ciphertext buffer for each thread would have been 1.2 GB in a gateway with 4,096 connections, so calls borrow one from a pool.

## Loading

Linking libssl would add about 3 MB to each node and several milliseconds to each command, on loopback too. A module like `http_client.so` has no place in a wheel or beside `libstripecache.so`.
So a table of about 60 functions comes from `dlopen`, which also lets an operator substitute a newer OpenSSL. The wheel fills the table from a static copy with hidden symbols.
Its first build silently fell back to `dlopen`, because the toolchain overwrote `CMAKE_ARGS`, and passed its test with the interpreter's library. The test now checks the module.

OpenSSL's locks are not safe across `fork`, so every use holds a read lock that `fork` takes for writing.

## Reconnection

16,000 connections at once to one node, which is what the descriptor limit of the test machine allowed. Single runs on 8 cores of a loaded machine, with OpenSSL 3.0:

| version | time | node CPU for each | median call of a connected client |
| --- | --- | --- | --- |
| Plain text | 1.6 s | 62 us | 0.15 ms |
| First | 56 s, with 50,000 retries | 3,480 us | 97 ms |
| X25519 first, and 2 accepts for each turn of the loop | 7.8 s | 466 us | 1.2 ms |

The first guess was OpenSSL 3.0's locks. The profile showed generic big-number arithmetic: the machine's `openssl.cnf` preferred P-384, which 3.0 has not optimized.
At that cost the accept queue of 4,096 takes longer than the handshake timeout, so the node served clients that had given up. The order of the groups is therefore set in the code.
The limit on accepts alone took the connected client from 16 ms to 1.2 ms with OpenSSL 3.6, whose handshake did not change.

Session tickets would not help: the restart that causes the storm also loses their key.

The first replies of a new client included the handshake, and seeded its estimate of the reply time, which falls by only an eighth for each call. A reply now reports that wait, and the estimate subtracts it.
The steps of a handshake also count as signs of life.

## Speed

On one core of AMD family 26, AES-128-GCM runs at 3.3 GB/s in OpenSSL 3.0 and at 14.4 GB/s in 3.6, which needs AVX-512 for that. The roofline for each end is thus 0.3 or 0.07 s/GB.

The measured cost is larger: 0.5 to 1.1 s/GB in the client, and 1 to 2 s/GB in the nodes. On the idle benchmark machine, OpenSSL 3.6 was no faster than 3.0, which was the largest wrong guess.
Whether that machine's processor has AVX-512 was not checked. On the loaded development machine, which has it, single runs of gets at 25 Gbit/s cost the client 0.77 s/GB in plain text, 1.05 with 3.0 and 0.82 with 3.6.

| target | result | what stands in the way |
| --- | --- | --- |
| Latency within 10% | Met for single gets of 1 to 64 MiB, at 4%, and for the p99 of sets. Missed for the median of sets and of gets under load, at 19%, for the latter's p99, at 13%, and for gets of 1 MiB, at 32% | See below |
| 25 Gbit/s | 99% of what plain text completes | Both stop at 20 Gbit/s in a run of 2 s, in which the slowest gets take over 1 s |
| Memory of 32,000 processes | Met with OpenSSL 3.0. Missed with 3.6 if each process has both connections | An idle `SSL` object. ML-KEM is not the cause: with 6,000 connections, a node with 3.6 needed 29 kB for each with it and 23 kB without |

A get of 1 MiB is about 32 messages, and its link time is 0.84 ms, so 0.4 ms more is a third. The nodes pay twice as much for each byte of small gets as of large ones, so much of the cost is for each message.
Their profile is flat: `memmove` has 4%, `malloc` and `free` 3%, and 3.0's look-ups of cipher parameters by name about 1%. Each of 32 processes runs that code with cold caches.
A node also loses the zero-copy send, and libssl copies each byte once into its record and once into the BIO.

| tried | result |
| --- | --- |
| Sends of 64 KiB with `MSG_MORE` instead of 256 KiB, so that the link starts sooner | Sets of 8 MiB: 12.7 and 12.7 ms against 12.9 and 11.9. Gets: 11.8 and 15.8 against 12.0 and 11.5. The nodes' CPU time rose by 9 to 29%. Reverted |

The next step would take the traffic keys from OpenSSL after the handshake, and run the record layer on `EVP` or in the kernel. That removes both copies, the second system call and the idle `SSL` object.
The test machines' kernel has no TLS module, and an own record layer is cryptographic code that a security review must then read. It was not built.

## An own record layer

32,000 processes with two connections each may take 0.96 GB of a node, so 15 kB for each, of which the kernel has 2 to 4. An idle `SSL` object took 14 kB with OpenSSL 3.0 and 26 kB with 3.6, and no option frees it.

| option | assessment |
| --- | --- |
| One connection for each process | Halves it, which 3.6 would still only just meet. A get would wait behind its process's upload |
| Close idle upload connections | A process uploads to a given node every 25 minutes, so every set would pay 13 handshakes |
| Kernel TLS | A module that the test machines lack, so it could not be tested, and would need a fallback |
| **Records on `EVP`, with the traffic secrets from the key log callback** | Frees the `SSL` object. About 400 lines of our own |

One thread sends and receives on loopback, on a reserved core. Three alternating runs; each cell has libssl's records, and then ours.

| | OpenSSL 3.0 | OpenSSL 3.6 |
| --- | --- | --- |
| Node memory for each of 16,000 connections, kB | 13.9; 3.8 to 7.7 before a trim | 26.5; 4.3 to 5.0, and 8 to 15 before a trim |
| CPU for a message of 200 bytes, us | 8.1, 10.5, 9.5; 8.0, 7.9, 8.1 | 9.3, 9.0, 9.5; 6.1, 6.6, 6.0 |
| CPU for 256 KiB, us | 240, 290, 220; 234, 251, 222 | 115, 128, 136; 114, 96, 105 |

The guess was that two copies and a system call were much of the cost of large transfers. With 3.0 they are within the noise, because its AES-GCM alone takes 160 of those microseconds.
A read of at least one record needs no `MSG_PEEK`: ciphertext of the requested size plus 22 bytes for each record cannot hold more plain text than was requested.

**The risk** is that nonces, key updates and alerts are now our code, and no fix of libssl reaches them. The handshake, certificates and ciphers are still OpenSSL's. The tests run both roles and all three suites against libssl,
with split, padded, altered, replayed, missing, oversized and truncated records, key updates in both directions, and alerts. The fuzzer has run only on seeded random input. Secrets are wiped when they are replaced or freed.
A KeyUpdate that the peer requests is sent with the next data, as RFC 8446 allows.

A second reading against RFC 8446 found no defect in nonces, sequence numbers, the limit on records for each key, or the use of unauthenticated bytes. A record is decrypted into the caller's buffer before its tag is checked,
but no byte is reported until then, and a failure zeroes them. That had no test, and now has one. The reading found three deviations, all of which need a peer that holds the keys:

| input | before | now |
| --- | --- | --- |
| a KeyUpdate with an unknown request, or with a wrong size | `unexpected_message` | `illegal_parameter`, or `decode_error` |
| an alert that does not have 2 bytes | no alert, and an error that claimed that the peer had sent `decode_error` | `decode_error`, or `unexpected_message` if it is empty |
| `user_canceled` between two fragments of a handshake message | ignored | `unexpected_message` |

libssl cannot send such records, so those tests encrypt them with its traffic secret and our own cipher.

## A pre-shared key for the cluster

A first request took four round trips: TCP, TLS, the server's proof, and the request. The third exists because a client must not send a key's name to a server that has proved nothing.

| option | assessment |
| --- | --- |
| Session tickets under a key that all nodes share | The same gain, but every handshake would send tickets, and the client would need its `SSL` object until they arrive |
| The token as the pre-shared key | Needs no first handshake, but the holder of a named token could pose as a server |
| Early data, or no key exchange | One round trip or half the CPU time less, for replayable writes, or no forward secrecy |
| TCP Fast Open | Off on servers by default, and only for a host's second connection to a node |
| **An external pre-shared key that the first authenticated daemon issues** | Three round trips, and no certificate, signature or Ed25519 proof |

Each process has its own key, so none can pose as a server to another. The identity carries a tag, because TLS aborts on a wrong key but falls back on an unknown one. That makes a rotation of the node secret, or a second cluster, cost one full handshake.

A new Python process on 100 nodes, on 8 reserved cores. Medians of 7 alternating runs, in ms:

| client | first get | its CPU time | first 20 gets | their CPU time |
| --- | --- | --- | --- | --- |
| Plain text | 4.4 | 4.1 | 18 | 17 |
| libssl's records, and certificates | 20.5 | 19.0 | 88 | 83 |
| Our records, and the pre-shared key | 14.2 | 13.0 | 53 | 50 |

So a handshake costs the client about 0.3 ms instead of 0.6. Of the first get's remaining 9 ms, 16 handshakes explain 5, and the rest is probably loading and initializing OpenSSL.

## Handshakes on workers

A limit of two accepts for each turn left a connected client 1.1 to 1.3 ms behind the handshakes of a storm. Now the loop runs 32 handshakes a second, which is 1% of its time, and four workers run the rest. A node that sees no burst
thus starts no thread. It stops accepting while 1,024 wait, so that the kernel's queue still keeps it from serving clients that have given up.

16,000 full handshakes at once, with the node and the clients on 8 cores. Two runs with OpenSSL 3.0:

| version | time, s | failed attempts | a connected client's p50, ms | its p99 |
| --- | --- | --- | --- | --- |
| On the loop | 6.3, 6.3 | 4,651, 3,640 | 0.85, 0.90 | 5.9, 4.0 |
| The server's first flight on workers | 4.0, 4.0 | 0 | 0.47, 0.31 | 5.8, 6.0 |
| The client's Finished too | 3.7, 4.0 | 0 | 0.19, 0.17 | 4.5, 3.9 |

The p99 did not move. Twelve busy threads shared the 8 cores, so it is probably a time slice of the kernel; that needs an idle machine to confirm. The clients' CPU time, not the node's, bounds the duration.
Unfinished handshakes leave up to 8 kB more for each connection in the heap, until the node trims it a few seconds later.
