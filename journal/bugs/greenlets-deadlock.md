# Two greenlets deadlocked in get_or_compute

- **Found by:** independent tester (a model), environment
- **Symptom:** Under gevent, two greenlets asked for one key. The process hung, and its lease was renewed forever, so every other process waited too.
- **Cause:** The second greenlet waited for the lease in C++, which blocked the thread on which the first had to finish.
- **Fix:** If gevent or eventlet is imported, a call that must wait starts the asynchronous native call, and waits for its descriptor with that library's `select`. That needs no patching.
  A creation with mode `x` waits in the same way.
- **Rejected:**
  - A lock in the process for each key. Two processes whose greenlets wait for each other's keys would still deadlock.
  - Polling with `time.sleep`. It switches only if `time` is patched.
  - Switching in every call. A program that holds an unpatched lock around a get would begin to deadlock, so `get_or_compute` first tries without a wait.
- **Also fixed:** The file system looked up its own thread's frame by `threading.get_ident`, which returns a greenlet's id once it is patched.
- **Test:** `test_python_greenlets.py`
