// The process-wide threads that share the work of one large transfer while cores are idle.
#pragma once

#include <cstddef>
#include <functional>

namespace stripecache {

// Both functions are thread-safe and usable after fork.

// Returns how many of the machine's cores had no runnable thread within the last millisecond.
size_t GetIdleCoreCount();

// Runs task(0) to task(task_count - 1) on the calling thread and at most `max_thread_count`
// transfer threads, and returns when all have finished.
void RunOnTransferThreads(size_t task_count, size_t max_thread_count,
                          const std::function<void(size_t)>& task);

}  // namespace stripecache
