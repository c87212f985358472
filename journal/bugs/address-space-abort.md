# The library aborted its host under `ulimit -v`

**Found by** an independent tester (a model), client.

**Symptom.** With 20 to 600 MiB of address space left, a get or set of a compressible value sometimes ended the process.

**Cause.** The library's buffers and up to 15 thread stacks used the space to its last page. The next allocation of a codec
workspace then threw in a worker thread, or failed a `CHECK`.

**Fix.** A new buffer or thread must leave 32 MiB. A compression task that cannot allocate stores the value as it is, and a
decompression task fails the call with `kSystemError`.

**Failed attempt.** The first check counted only a thread's stack. Its malloc arena then took another 64 MiB, and glibc once ended
the process for lack of thread-local storage. The check now includes the arena, and its creator waits until the thread has one.

**Limit.** If the host program takes the last 32 MiB during a call, a small allocation of the event loop can still throw. The
state machines are not exception-safe, and a `new_handler` would change the host's behavior.

**Cost.** A `getrlimit` for each thread, and for each buffer that the pool does not have; under a limit also an `mmap` and a `munmap`.
A process with less than 32 MiB left, or 168 MiB for its first asynchronous call, gets an error where a call could have succeeded.

**Tests.** `test_address_space_limit_fails_a_call_but_not_the_process`, `test_library_thread_needs_address_space_for_its_malloc_arena`.
