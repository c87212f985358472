#include "net/loop/io_thread_pool.h"

#include "net/loop/worker_pool.h"

namespace stripecache {

IoThreadPool::IoThreadPool(size_t max_thread_count, std::function<void()> run_loop)
    : max_thread_count_(max_thread_count) {
  state_->run_loop = std::move(run_loop);
}

IoThreadPool::~IoThreadPool() {
  const std::lock_guard lock(state_->mutex);
  while (state_->active_count > 0) WaitForNotification();
  state_->is_closed = true;
  state_->thread_wakeup.notify_all();
}

bool IoThreadPool::ActivateThread() {
  if (state_->active_count == state_->thread_count) {
    if (state_->thread_count == max_thread_count_ ||
        !StartLibraryThread("stripecache-io", [state = state_] { state->RunThread(); }).IsOk()) {
      return false;
    }
    ++state_->thread_count;
  }
  ++state_->active_count;
  ++state_->starting_count;
  state_->thread_wakeup.notify_one();
  return true;
}

void IoThreadPool::State::RunThread() {
  const std::lock_guard lock(mutex);
  while (true) {
    thread_wakeup.wait(mutex, [this] { return starting_count > 0 || is_closed; });
    if (is_closed) return;
    --starting_count;
    run_loop();
    if (--active_count == 0) owner_wakeup.notify_one();
  }
}

}  // namespace stripecache
