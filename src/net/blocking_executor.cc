#include "net/blocking_executor.h"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "net/loop/worker_pool.h"

namespace stripecache {

struct BlockingExecutor::State {
  void RunTasks() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return is_closed || !tasks.empty(); });
      if (tasks.empty()) return;
      std::function<void()> task = std::move(tasks.front());
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
      tasks.pop_front();
      if (tasks.empty()) changed.notify_all();
    }
  }

  std::mutex mutex;  // Guards the members below.
  std::condition_variable changed;
  std::deque<std::function<void()>> tasks;  // The running task keeps its entry.
  bool has_thread = false;
  bool is_closed = false;
};

BlockingExecutor::BlockingExecutor(const char* thread_name)
    : thread_name_(thread_name), state_(std::make_shared<State>()) {
  const std::lock_guard lock(state_->mutex);
  EnsureThread();
}

BlockingExecutor::~BlockingExecutor() {
  const std::lock_guard lock(state_->mutex);
  state_->is_closed = true;
  state_->changed.notify_all();
}

bool BlockingExecutor::EnsureThread() {
  if (!state_->has_thread) {
    state_->has_thread =
        StartLibraryThread(thread_name_, std::bind_front(&State::RunTasks, state_)).IsOk();
  }
  return state_->has_thread;
}

void BlockingExecutor::PostTask(std::function<void()> task) {
  if (!TryPostTask(task)) task();
}

bool BlockingExecutor::TryPostTask(std::function<void()>& task) {
  const std::lock_guard lock(state_->mutex);
  if (!EnsureThread()) return false;
  state_->tasks.push_back(std::move(task));
  state_->changed.notify_all();
  return true;
}

void BlockingExecutor::WaitUntilIdle() {
  std::unique_lock lock(state_->mutex);
  state_->changed.wait(lock, [this] { return state_->tasks.empty(); });
}

bool BlockingExecutor::WaitUntilIdle(Duration timeout) {
  std::unique_lock lock(state_->mutex);
  return state_->changed.wait_for(lock, timeout, [this] { return state_->tasks.empty(); });
}

}  // namespace stripecache
