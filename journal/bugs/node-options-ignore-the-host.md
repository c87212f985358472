# A node joined with a loopback address, or with more memory than its host has

**Loopback address.** Debian maps a machine's name to 127.0.1.1. The controller on that machine reached the node, and objects stayed degraded with no warning. The peers' pings did not notice,
because each peer listened on the same port and answered its own ping. A ping now names its receiver, which covers every address that is private to a machine, such as that of a Docker bridge.
That diagnosis comes after the node has joined, so a node also refuses to start in the clear case: its address is a loopback one, and no controller's is.

**Memory.** A node took slots in proportion to `--memory`, and was killed once it filled. It now refuses more than the lowest of the RAM and its cgroups' limits. Lowering the value silently was rejected:
a reload would then evict because of a number that the operator never set. Only the default is lowered. The sum over several nodes of a host is not checked, because local clusters overcommit on purpose.

**New addresses.** When all nodes returned empty at new addresses, the new incarnations hid the old ones in the list of nodes, and only proven deaths led to a hint. `status` now also names hidden members of groups without a quorum.
