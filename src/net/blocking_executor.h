// Runs blocking tasks, such as writes to a disk, in order and off the caller's thread.
#pragma once

#include <functional>
#include <memory>

#include "common/time.h"

namespace stripecache {

// Starts its thread at construction and keeps it, so a thread limit that is reached later has no
// effect. Without a thread, each task tries to start one, and otherwise runs on the caller's.
// Thread-safe. The caller bounds the number of queued tasks.
class BlockingExecutor {
 public:
  // `thread_name` is a string literal of at most 15 characters.
  explicit BlockingExecutor(const char* thread_name);
  BlockingExecutor(const BlockingExecutor&) = delete;
  BlockingExecutor& operator=(const BlockingExecutor&) = delete;
  // Does not wait. The thread finishes the queued tasks, and then exits.
  ~BlockingExecutor();

  void PostTask(std::function<void()> task);
  // Returns false, and leaves `task` unchanged, if there is no thread and none can start.
  bool TryPostTask(std::function<void()>& task);

  // Return when all tasks have finished and been destroyed. The second is false after `timeout`.
  void WaitUntilIdle();
  bool WaitUntilIdle(Duration timeout);

 private:
  struct State;  // Shared with the thread.

  // Requires State::mutex.
  bool EnsureThread();

  const char* const thread_name_;
  const std::shared_ptr<State> state_;
};

}  // namespace stripecache
