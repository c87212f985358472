# A closed pipeline overrode a later write

**Found by:** an independent tester (a model), gateway.

**Symptom:** redis-py timed out on a pipeline of a short `SET` and a 16 MiB one, closed, and set the key
again. The gateway then ran the old `SET` or `DEL`, also without any fault.

**Cause:** The gateway took the absence of a FIN as proof that the client still waited. The FIN was queued
behind unsent bytes.

**Fix:** A commit waits for proof from after its reservation (`CommandWriter`). For a peer in the same network
namespace, `sock_diag` gives the state of its socket. Any other peer must acknowledge the first bytes of the
reply. A reply has only three such bytes, so a `DEL` reserves its keys in at most three batches.

Probing every client was rejected: it would take the error replies after the probe from the default, local
deployment. One probe byte would wait for a delayed acknowledgement, so two segments are sent. A client that
is blocked in `send` still delayed it: a pipeline of small `SET`s took about 40 ms for each. Reading ahead
lets such a client send, which carries the acknowledgement; the same pipeline then took 1.0 ms for each,
against 0.7 ms from a local client, on a loaded machine.

**Cost:** A remote write takes one more round trip, closes the connection instead of returning
`OUTCOMEUNKNOWN`, and deletes at most 10,000 keys. A local write makes two netlink requests.

**Test:** `test_close_behind_unsent_bytes_refuses_the_write`.
