# The errors of etcd were reported as a stall

- **Found by:** an independent tester (a model), operations. Release 0.3.0 has it too.
- **Symptom:** With etcd over its quota, the log and `status` said "the server is stalled, or requires TLS".
- **Cause:** The error replies of etcd end with an HTTP trailer, at which cpp-httplib 0.11 reports a read error and discards the reply.
- **Fix:** The client keeps the status and body of an error reply after a read error. There was no failed attempt, and there is no cost.
- **Test:** `test_error_reply_of_etcd_is_logged`.
