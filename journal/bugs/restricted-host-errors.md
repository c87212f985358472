# Three misleading errors on restricted hosts

| symptom | cause | fix |
| --- | --- | --- |
| `[fe80::1%lo]:7400` failed with "Invalid argument" | `Address` has no zone. | A link-local address is rejected by name, and skipped in a list. Supporting it would not help: the map carries addresses between hosts, and a zone is local to one. |
| Large sets were refused where seccomp denies `splice` | Only `vmsplice` had a fallback, and `EPERM` counted as a broken connection. | The send copies instead. Nothing has reached the socket by then. |
| `stripecache set` of 5 bytes failed under `ulimit -v` of 1 GB | Reading a stream or a small file mapped the largest value's size first. | The mapping doubles with `mremap`. The best of 9 sets of 64 MB from a pipe took 207 ms before and 206 ms after, on a loaded machine. |

**Tests.** `AddressTest.LinkLocalAddressIsRejectedWithItsZone` and `test_restricted_hosts.py`.
