# A daemon aborted when it could not start a thread

**Symptom.** In a full pids cgroup, the next membership change ended a node or controller with `std::system_error`.

**Cause.** Each write of a state file, and each call of the controller's store, started a thread.

**Fix.** `BlockingExecutor` starts one thread with the daemon and keeps it. If even that fails, each task tries again, and otherwise runs on the event loop.
Running inline alone would have been simpler, but a stalled disk or etcd would then stop the loop on exactly the hosts that are in trouble.

| other threads | without one |
| --- | --- |
| I/O and coding workers, buffer expiry | The loop does the work, as before. |
| A gateway's connection | It is rejected with an error, as before. |
| The metrics server | The daemon does not start, and names the cause. It aborted. |
| The gateway's report of invalid token files | A warning. It aborted. |
| A DNS lookup | A client resolves on the caller's thread. |
| Hashing an array, converting a value for `AsyncClient` | The caller's thread does it. Both raised `RuntimeError`. |
| The driver of asynchronous calls | The call fails until the thread can start, as before. Driving the loop inline would deadlock an allocator that needs the caller's event loop. |

`ThreadPoolExecutor.submit` queues its item before it fails to start a thread, so a plain fallback would run a conversion twice.

**Tests.** `test_restricted_hosts.py`. It denies threads with a huge `RLIMIT_STACK`, because `RLIMIT_NPROC` does not apply to root.
