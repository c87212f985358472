# The S3 gateway

## Problem

Polars' own readers, R and rclone cannot open a `stripecache://` path. All of them speak S3. The gateway must keep the cache's promises through a protocol whose clients
retry, time out, and take a 404 for "no such data".

## Structure

| question | choice | rejected |
| --- | --- | --- |
| Process | Its own executable, which `stripecache` executes | In `stripecache`, every node would map libcrypto and pugixml |
| HTTP | Beast's `basic_parser` in one file, on a thread for each connection | Asio: the client's blocking calls and `BufferBudget` already assume threads. cpp-httplib: no access to the socket before a commit |
| Socket | The Redis gateway's `SocketStream` | The first version had its own TLS session, probe and linger, in 230 lines. They were deleted once `SocketStream` had TLS |
| XML | pugixml parses; 30 lines write | pugixml writes a carriage return as it is, and the client's parser then makes it a line feed, and so another key. It also ends a text at `&#0;`, so a batch delete of `a&#0;b` would delete `a`. Such a body is refused |
| Unknown input | Each operation lists its parameters and headers, and anything else is 501 | With a list of refusals, each new S3 feature would be ignored. `PUT /b/k?acl` would overwrite the object with its ACL, and `x-amz-write-offset-bytes` would replace what it should extend |

## Keys for Signature V4

The signature is an HMAC, so the verifier needs the secret. Servers keep only a hash of a named token ([named-tokens.md](named-tokens.md)).

| option | result |
| --- | --- |
| The token is the access key | Every presigned URL and proxy log has the token |
| The gateway issues keys, sealed with a secret of its own | Another secret to share and rotate, and a rotation ends all keys |
| Nodes verify each signature | A quorum round trip for each request, and for each 64 KiB of a signed upload |
| The gateway has the whole table | It needs the node secret, on analysts' machines |
| **The secret derives from the stored hash, and nodes give the gateway one day's key** | One quorum call for each connection and day. The key cannot sign for other days |

A node gives that key only to a peer that may already access all of the token's prefixes, and for no day after tomorrow. So it adds no right, and outlasts the peer's own token by at most
the 7 days of a presigned URL and two more. The cost: the table of tokens now suffices to act as a holder at an S3 gateway, which SCRAM had prevented. No symmetric signature avoids that.

Signature V2 needs the secret itself, so it is refused. boto3 still presigns with it by default.

## Lost files

The rules are those of `client/datasets`. The gateway only chooses the answers.

| answer for a lost file | why |
| --- | --- |
| `GET`: 410 | Readers skip a 404, some take 403 for absence, and 5xx is retried for minutes |
| `HEAD`: 200 | An error has no message, and fsspec's generic `exists` takes any for absence. Writers also send `HEAD` before they replace a file |
| A size of 1 KiB | Readers skip empty files. A Parquet reader rejects one of 1 byte without reading it, so its user would not see the cause |

Parts are under `.s3-uploads/`. Within the bucket they would count toward the right quota, but an expired part would be a lost file, and could make the bucket's dataset incomplete.

Metadata is packed into the content type, of 128 bytes. rclone sends `x-amz-meta-mtime` with every file, so refusing metadata would exclude it, and dropping it would be a silent loss.
A second key would not be atomic with the value.

## Speed

The roofline for a proxy on loopback is two TCP transits for each byte, as for a distributed MinIO. A MinIO with all drives in one process has one transit, and survives no failure of that process.
The figures are medians of three alternating runs of `benchmarks/s3_gateway.py` on an idle 32-core machine, with the servers on 16 cores.

### Whole values or pieces

I expected that sending the first piece during the fetch of the next would cut the time of a large get by a third, which is the fetch's share. It lost for the values that have several pieces:

| at `6415fc9` | p50 of 1; 4; 16; 64 MiB, ms | GB/s | p99 with a paused server, ms |
| --- | --- | --- | --- |
| **one get of the whole value** | 1.2; 3.6; 8.6; 28.5 | 5.7 | 42 |
| pieces of 4 MiB, two ahead ([patch](../experiments/s3_pieces)) | 1.05; 3.4; 11.3; 33.8 | 5.7 | 78 |
| MinIO, 16 processes | 5.3; 10.2; 23.0; 76.3 | 5.4 | 2,070 |
| MinIO, one process | 3.0; 6.4; 19.0; 61.4 | 12.7 | |

A contiguous piece lies on one or two nodes, where a whole get has ten senders and several receiving threads. A range read also waits 20 ms for a late holder, and then reads k+1 blocks for each
that it needs. And an overwrite cuts a response in pieces short. So pieces are only for values above 64 MiB and for a gateway that is short of memory.
Between two equal links, storing and forwarding doubles the time of a lone get, and pieces could win. That was not measured.

### Throughput

**The target of twice MinIO's throughput was missed on 16 cores at `6415fc9`, at 1.06x,** and [at 1.8x](measurements-0.4.0.md#the-s3-gateway) after the changes below. With the servers on 4 cores, one run gave 4.2 against 1.5 GB/s, so the cost of a byte is not the obstacle.
One gateway does not use its cores, where MinIO's clients spread over 15 processes. On 8 cores, a quarter of the time was idle, and the rest had no single hot spot:

| share of the servers' samples | work |
| --- | --- |
| 34% | The connections' threads: `splice`, and 8% for replacing the pages that it has sent |
| 33% | The client's loops: the copy from the socket 8%, the copy from the staging buffer 5%, checksums 3% |
| 30% | The nodes |
| 15%, in all of them | Waking threads and switching between them |

Four gateways on the same 4 cores reached 5.4 GB/s, which pointed to something that each process has once. That was the pool's 256 MiB of free buffers: 32 concurrent gets release more, so most large
gets mapped and cleared new memory. The comparison above precedes that fix and the client's [extra loops](connection-ownership.md).

### Other changes

The first two rows are from 8 reserved cores of a loaded machine, with clients that discard the bytes, in two alternating runs.

| change | gain by itself |
| --- | --- |
| Free buffers may take half of `--memory` | 6.1 and 7.7 GB/s rose to 8.1 and 9.4 |
| Sending pages by reference, as the Redis gateway does | None beyond the noise: 6.1 and 7.7 GB/s, against 7.6 in one run with a copy. Clearing the replacement pages costs what the copy did |
| CRC-64/NVME by carry-less multiplication, instead of Boost's table | 0.39 to 10.7 GB/s on one core. Amazon's command line and C++ SDK send it by default |

### Column scans

Polars receives 1.02 to 1.45 times the bytes of 2 of 200 columns, and the target is 1.5. The gateway received up to 2.24 times, because a checksum covers 64 KiB and nodes sent whole blocks.
In the file of 15 MB, the columns have 150 kB and Polars asks for a footer of 66 kB. Those took five blocks, or 328 kB. The records and the checksums are the other 7 kB.

| option | result |
| --- | --- |
| Smaller blocks | Changes the stored format, and old values keep their blocks |
| The node checks the block, and sends a part with a new checksum | The reader no longer verifies the writer's checksum, so a node's defect could return wrong bytes |
| The gateway keeps the blocks that it has read | Helps only where two ranges share a block, which these do not |
| **The node sends a part, and the CRC of the rest** | Below |

**Wrong guess:** that only smaller blocks could be verified. A CRC is affine. The node sends the CRC's state after the bytes before the part, and for those after it, their CRC XOR that of as many zeros. The reader continues from that state over the part and the zeros,
and compares with the writer's checksum. Neither word depends on the part, so damage to it is found as surely as before, in the node's memory or on the link.

| file, MB | to Polars | from the nodes: whole blocks | parts |
| --- | --- | --- | --- |
| 15 | 1.45 | 2.24 | 1.49 |
| 60 | 1.11 | 1.52 | 1.13 |
| 241 | 1.03 | 1.08 | 1.03 |
| 903 | 1.02 | 1.11 | 1.04 |

These are byte counts of one run each. Polars received 1.04 for the second file in an earlier run.

- **The limit** is Polars' own read of 64 KiB at the file's end, plus about 7 kB. Columns under 145 kB therefore exceed 1.5 with any server.
- **The costs.** A node runs the CRC over at most 192 KiB for a request, and the reader over 64 KiB of zeros instead of as many received bytes. A part cannot serve for decoding, so if another needed block of its row fails, the block is requested again in full. Gets of whole values omit nothing, and their
  requests and replies grow by 4 bytes and 1.

## Tests

- The signatures of requests, chunks and trailers are checked against the examples in Amazon's reference.
- Random requests found no defect in the gateway, but three in MinIO: `Content-Range: bytes 0--1/0` for a suffix of an empty object, 304 although `If-Match` fails, and an empty last page.
- boto3 1.26 hung in the upload after a refused empty one: it keeps the early status of a request with `Expect` for the connection. Such a response now closes it.
- `s3_fuzzer` ran 1.6 million inputs in two processes of 10 minutes under ASan and UBSan, without a finding.

## Not done

S3 sends whitespace while it completes an upload, so that clients do not time out. The gateway is silent until the set ends, and a client that gives up causes a refusal.
That needs a second thread on the connection, and matters only for objects far above 64 MB.
