# Named tokens and the table of namespaces

## Problem

A role was the only identity. One team's token listed another's `finance/payroll`, removed it with `delete --prefix f`, and left no line in a log.
A ninth token made a token file invalid. Both ends of the handshake proved the same shared secret, so each holder of a token could answer as a server to the others,
and feed them results. The target is 100 namespaces, 3,000 tokens and 1,000 nodes, with a controller that may be down, or have an old or empty store.

## Who knows the tokens

| option | for | against |
| --- | --- | --- |
| Signed capabilities in the token | No table | A revocation list is the same replication problem, and nothing can list the tokens |
| In the cluster map | Already distributed | 0.5 MB more for each of 32,000 clients, who must not see it, and each term sends every node the whole map |
| One version for the table; the highest wins | Deletes need no tombstones | A leader with an old store that changes anything has the highest version, and revives every revoked token. Preventing that takes quorums over a changing set of nodes, some with empty disks |
| **A map with a stamp for each entry, merged** | Any copy may meet any other, in any order | Tombstones |

A token's key is a hash of its secret, not its name. So the only write after its creation is its revocation, and no clock can undo that. Names are unique only as
far as the leader knows, and `revoke` ends every token with the name. Two controllers that update one namespace unaware of each other are ordered by their clocks.

Keeping every tombstone would fill any limit: a monthly rotation of 3,000 tokens makes 36,000 a year. The newest 16,384 are kept. The top N of a union does not depend on the
order of the merges, so the copies still converge.

## Distribution

Each heartbeat has an 8-byte digest. If the leader's table recently had that digest, it sends the entries since then. Otherwise the node may know more, so the leader fetches its
table, merges it, and sends the difference. Sequence numbers for each term, as the map has, would resend 1,000 tables at each failover, where equal digests send nothing.

Changes are pushed, because waiting for heartbeats would make each `token create` take one to two seconds. A change is confirmed by the nodes and not by the store, which is the
part that may be replaced.

| measurement | result |
| --- | --- |
| 1,000 simulated nodes, 3,000 creations | 3,003,114 entries sent, so 1.001 for each node and change. The only fetches were of the 1,000 empty tables at the first token |
| Then a failover; then a start on an empty store | No entry and no table; one table fetched, with all 3,000 tokens |
| 32 real nodes on one loaded machine, 3,000 `token create` from 4 processes | 16 s in all; 21 ms at the median, and at most 74 ms |
| Their table, with 100 namespaces | 537 kB on disk, and 2.9 MB of a node's resident memory |
| A get of 1 kB with a named token and without one, 3 alternating runs | 363, 337 and 404 us against 391, 328 and 459 us |
| From the end of `token revoke` to the error of a get on open connections | 0.26 s, during which it got no data |

Nodes compare tables among themselves only while their heartbeats fail. Always doing so looked simpler. But during a series of changes two nodes are rarely at digests that the other
has had, and each comparison would have fetched a whole table.

A node saves the table in a file of its own. In the state file, every promise to a controller would wait for a write of 0.5 MB. The crash state is written without allocation, and
has a fixed format. A reload also passes the table in its snapshot, since the file may be behind or unwritable.

## The handshake

| option | result |
| --- | --- |
| The existing HMAC | The servers store the token itself, and a holder can pose as one. Finding the token takes one HMAC for each of 3,000 |
| SCRAM | The servers store no secret of the client, but the client can derive the server's key, so a holder can still pose as one |
| One signing key for the cluster | Two controllers can each generate a first one. Derived from the node secret, it would end all tokens at each rotation |
| **SCRAM's client proof, and a signing key for each token** | The command generates both, so no daemon ever has the holder's secret |

Ed25519, in CPU time on one core of a loaded machine, 300 calls each:

| library | sign | verify | first use | resident memory |
| --- | --- | --- | --- | --- |
| **Nettle 3.8** | 42 us | 140 us | 0.3 ms | 0.5 MB |
| OpenSSL 3.0, with the import of the key | 112 us | 144 us | 2.0 ms | 2.3 MB |

Nettle was expected to be several times slower at verifying. A client pays once for each connection.

Under TLS 1.3, add the connection's exporter value (RFC 9266) to the transcript. Both proofs then authenticate the channel, with any certificate, for both kinds of token. That also
ends the relay of a handshake, which nothing prevents today.

The token of a file cannot gain this property, since its holder has no public key to check. Accepting named tokens from clients of 0.3.1 would need the token itself on the servers.

## Authorization

`Dispatcher::RegisterHandler` requires a rule: the keys of a client's request, or the log line of an operator's. Checking the key was not enough where a table was indexed by the stripe id alone,
which the writer chooses. With its own key and another's stripe id, a client could read a pinned chunk or a replica, fill a replica for others, or end their upload. Those tables now compare the key.

A listing wider than the token's prefixes is refused, not filtered. A filtered reply would look complete to the file system, and a filtered `delete --prefix f` would delete something that the
caller did not name. The gateway filters `KEYS` and `SCAN`, as Redis clients start with `*`.

The gateway checks prefixes itself. A client for each token would let the nodes check, but needs connections to every node for each of 3,000 tokens. It asks a quorum about a token, so a node that missed a
revocation cannot keep one alive.

A request with a revoked token fails as `unavailable`, and the connection closes. With `unauthenticated`, a client that already had the next token in its file would fail calls during a rotation.

## The Python package

`memoize` asks the nodes for the token's prefixes, once a minute for each client with a token file. Trying the lease and catching the error would log a refusal for each miss of a token that only reads,
and could not find the team's prefix.

With the prefix `sales/`, `glob("sales/*.parquet")` failed, because the file system first tests whether `sales` is a file. Letting `sales/` include that key would have shown a key outside the prefix. The
file system now takes a path that it may list but not read for a directory.

## Not solved

Loss markers are merged without regard to prefixes. A reply names no key outside its prefix, and a prefix delete removes only markers within its own. But a merged marker can report one team's losses in another's directory,
and the digest that ends a marker is not cryptographic, so a writer who searches for a colliding key could end a marker that it shares.
