# Destroying a client hangs after a call waited for a connection (fixed)

**Found by** the [independent check of zones and scale](../independent-check-0.4.0-zones-and-scale.md): two client processes with `ulimit -n 48` on 96 nodes did not exit.
The debugger showed one of them in `EpollEventLoop::CancelHandle`, called by the loop's destructor.

`CallTable` keeps the handle of the timer that retries waiting calls, also after that timer has fired. The loop's table of jobs is destroyed before the `CallTable`, whose handle then
searched it. That read freed memory, and the probe never ended if the memory no longer had an empty slot. Release 0.3.1 has the same order of members.

`RemoveAllCalls` now cancels the timer while every table is intact.

The first regression test passed without the fix under AddressSanitizer, probably because only an optimized build drops the stores with which the hash table's destructor resets its pointers.
`EventLoopTest.LoopCanBeDestroyedAfterCallsWaitedForAConnection` therefore fills freed memory with `M_PERTURB`. Without the fix, it hangs in an optimized build.
