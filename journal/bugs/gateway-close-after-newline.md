# A newline inside a request hid a proxied close

**Found by:** an independent tester (a model), gateway.

**Symptom:** A client sent a `SET` and 2,000 short ones to a paused socat, and closed. When socat resumed on a link of 20 Mbit/s,
the first `SET` replaced a later acknowledged value in 14 to 16 of 20 attempts.

**Cause:** While at most 16 KiB followed the write, reading ahead ended at any packet whose last byte was `\n`. Six of a `SET`'s
seven newlines are inside the request.

**Fix:** That input is parsed. A packet can also end between two requests, so a remote input that has once paused inside a request
gets the full wait. Reading ahead also continues after the probe, whose acknowledgement follows the input that was in transit.
The script then overrode 0 of 80 values, at 4, 20 and 100 Mbit/s. [The limits behind a proxy](gateway-close-behind-proxy.md) remain.

**Cost:** A short remote pipeline that is still arriving when its first write is ready can also wait 200 ms.

**Tests:** `RemoteReadAheadTest` and `RequestBoundaryTest`.
