# The backlogs of other connections hide a close (open for several backlogs)

**Found by:** an independent tester (a model), clients, as a lead.

**Symptom:** While other connections had long pipelines, a write with a few MiB of requests and a half-close behind it
replaced a later acknowledged value. Only a proxy's connection is affected.

**Cause:** The connections share the memory for [reading ahead](gateway-close-behind-proxy.md). With a small `--memory`,
one could take all of it.

**Partial fix:** A connection takes at most three quarters of what the others leave. So one backlog leaves a quarter, but
four can still leave too little.

**Failed attempts:** The gateway cannot tell a proxy's backlog from a live client's, so each refusal also fails live pipelines.

| refuse a write if input remains in the socket, and | result |
| --- | --- |
| no read-ahead memory is free | A lone client's pipeline of two large `SET`s fails at the recommended `--memory`, as do two tests of pipelines |
| other connections hold some of that memory | The close no longer overrides, but `test_pipelines_that_together_exceed_the_memory_limit_complete` fails |
| the others have left this connection none | That test fails too, and the close is still hidden |

Waiting for the memory was rejected: a backlog of short commands holds it for minutes, so concurrent bulk loads would get `OOM`.

**Cost:** Below 32 MiB, a lone connection reads ahead a quarter less.

**Test:** `test_backlogs_of_other_connections_do_not_hide_a_half_close`. Its case with four backlogs is an expected failure.
