# An exception of a C++ `read` function kept the lease

**Found by** an independent tester (a model), clients.

**Symptom.** `read` threw after the lease was acquired, and other callers waited for as long as the process lived.

**Cause.** The exception unwound the blocking call without ending its operation, which went on renewing and still referred to
the caller's stack. A throwing `BufferAllocator` had the same fault.

**Fix.** `CallWaiter` keeps the exception, cancels the call, waits for its end and then rethrows.

**Cost.** None.

**Test.** `CallWaiterTest.ExceptionOfAStepEndsTheCallBeforeItPropagates`.
