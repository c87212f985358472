# A silent DNS server blocked `Client()` for 20 s

**Symptom.** With `timeout=1`, a reachable numeric seed and two names, the constructor took 20 s, also on an event loop. A temporary failure was invalid usage.

**Cause.** The constructor called `getaddrinfo` for each name in turn, and mapped every error to `kInvalidArgument`.

**Fix.** Each name has its own lookup thread, shared by the process's clients, so a thousand clients leave one blocked thread. The constructor waits at most
100 ms for the first address, so a mistyped name usually still raises there. Calls wait for the rest within their timeout. The same case now takes 0.1 s
for the constructor and a get. `EAI_AGAIN`, `EAI_MEMORY` and `EAI_SYSTEM` are `kUnavailable`.

**Rejected.** c-ares needs no thread, but bypasses the host's NSS modules. `getaddrinfo_a` also starts threads, and cannot cancel a running lookup.

**Tests.** `test_python_cluster_identity.py`. A FIFO in place of `/etc/hosts` is a lookup that never ends.
