# A keeper blocked on a lock of ThreadSanitizer (fixed)

- **Found by:** `test_crashes_while_memory_is_moving_keep_every_chunk`, once, under ThreadSanitizer. 732 further random kills did not reproduce it.
- **Symptom:** After a SIGKILL, the next process logged that the keeper does not respond, and never started.
- **Cause:** The keeper has the thread-local storage of the node's main thread, and so its sanitizer state. The runtime locks that thread's event trace in `TraceSwitch`, every few thousand events. A kill inside it left the lock held, and the keeper's own next switch waited for it.
- **Reproduction:** A breakpoint after that lock, and `kill` in gdb, gave the same message at the first attempt, with the keeper in `TraceSwitch`'s `Mutex::Lock`.
- **Fix:** In such builds the keeper runs as a sanitizer fiber, which has its own trace. The same kill then passed 3 of 3 times. The runtime's other locks, such as that of its allocator, stay shared, but the keeper takes them only to accept and close descriptors and to load a few atomics.
- **Release builds** are not affected. With `malloc`, `free`, `pthread_mutex_lock` and `__cxa_guard_acquire` interposed, the keepers of 19 crash and restart tests called none of them.
