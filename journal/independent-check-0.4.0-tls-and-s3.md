# Independent check of TLS and the S3 gateway

A model that wrote neither feature followed [tls.md](../docs/tls.md) and [s3.md](../docs/s3.md) as a user, at `5baf3fa1`. It found no defect. Each row is one run.

| feature | check | result |
| --- | --- | --- |
| TLS | A controller and 7 nodes off loopback, with only a secret. A capture of a set, gets, a listing, and the creation and use of a named token | No key, value or token in 37 MB. The same search finds them once a 0.3.1 client reads |
| | `reload` from `preferred` to `required`, with a configuration file that has a byte order mark and CRLF | All 316 gets meanwhile hit. Clients of 0.3.1 and with `--tls off` are then refused, with the cause |
| | A wrong token, a wrong authority, an invalid mode | Each error names the cause, at once |
| | A Python client after `fork` and `pickle` | Reads the value |
| S3 | 17 keys with spaces, `+`, `%`, `..`, `//`, XML's special characters, control characters and both forms of `é`: put, get, copy, presigned get, both listings in pages of 2, the command line | All agree |
| | 3 writers and 4 readers through two gateways for 45 s, with values up to 12 MB, ranges and multipart uploads. One node is killed, and another always paused | 221 puts; 2,364 gets with no stale or mixed value; 267 ranges beyond the end correctly refused; no other error |
| | A dataset of 30 files, partly evicted by 3.6 GB of puts, read at once and 25 s later | PyArrow, also with `exclude_invalid_files`, and Polars raise `410`. None returns fewer rows |

Not checked: certificate rotation, HTTPS and scoped tokens through S3, and listings during a reset. The features' own tests cover the first three.
