# The metrics endpoint

Daemons need `/metrics` and `/ready`. The endpoint has no token, so its memory use must be bounded whatever a peer sends, and it must not delay the node's event loop.

| option | assessment |
| --- | --- |
| prometheus-cpp's `Exposer` | It has no way to add a path that returns 503. |
| cpp-httplib 0.11, which the etcd client already uses | This was the first plan. Its server has an option that limits the body, but none for the total size of the headers. |
| CivetWeb, with prometheus-cpp for the text format | Used at first. Debian builds it without IPv6, and it cannot take an open socket. |
| libmicrohttpd | It has limits on connections and their memory, but would load GnuTLS into every command. |
| libevent's `evhttp` | Chosen. It serves an open socket on one thread, limits headers and bodies, and depends only on libc. It has no limit on connections, so the listener pauses at about 16. |

The HTTP thread never reads a node's state. It posts a function to the event loop, which copies the counters, and it formats the copy itself. No counter is therefore atomic, and a blocked loop makes `/ready` fail.

The endpoint is off by default, because a local cluster of 1,000 nodes would need 1,000 more ports and threads. The latency histograms, which add one allocation to each request, are recorded only when it is on. The example configuration files turn it on. The options above were compared by their interfaces, not measured.
