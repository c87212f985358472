# A process aborts at exit after a PyArrow scan (fixed)

**Found by** CI: a script printed its result, and then ended with SIGABRT and `terminate called without an active exception`.

`Dataset.to_table` returns before PyArrow's threads have destroyed their files and buffers. With a Python file system, those destructors take the GIL. CPython ends a thread that takes it during
finalization with `pthread_exit`, and unwinding through a destructor aborts. It is [a bug of PyArrow](https://github.com/apache/arrow/issues/34314) with any Python file, but a job that reads
`stripecache://` paths fails with exit code 134 after correct work.

It looked rare. With eight processes on three cores, 76 of 393 aborted.

| option | result |
| --- | --- |
| Wait until no `ValueReader` exists | Not built: `bytes` that a read returned have such destructors too, and a user may keep a file open. |
| A fixed sleep at exit | Not built: too short on a loaded host, and wasted on an idle one. |
| At exit, wait until no other thread is runnable, for at most 1 s | **Chosen.** None of 593 aborted. It costs two polls of 1 ms, or 1 s if another thread keeps computing. |
