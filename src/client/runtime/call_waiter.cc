#include "client/runtime/call_waiter.h"

#include <cxxabi.h>

#include "client/runtime/client_runtime.h"

namespace stripecache {
namespace {

constexpr Duration kInterruptionPollInterval = 50ms;

}  // namespace

void CallWaiter::AddEvent(std::function<void()> step) {
  // A step usually supplies the buffer for bytes that are arriving, which until then need a copy.
  if (step && runtime_ && runtime_->IsInCallback()) runtime_->GetLoop().EndIteration();
  const std::lock_guard lock(mutex_);
  if (step) {
    steps_.push_back(std::move(step));
  } else {
    is_done_ = true;
  }
  has_event_ = true;
  event_added_.notify_one();
  if (on_event_) on_event_();
}

// The call refers to the caller's stack, which must not unwind before the call has ended.
void CallWaiter::CaptureException(absl::FunctionRef<void()> function) {
  try {
    function();
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    if (!exception_) exception_ = std::current_exception();
  }
}

bool CallWaiter::ClaimLoop() {
  has_loop_ = has_loop_ || (runtime_ && runtime_->ClaimLoop());
  return has_loop_;
}

void CallWaiter::ReleaseLoop(size_t own_call_count) {
  if (std::exchange(has_loop_, false)) runtime_->ReleaseLoop(own_call_count);
}

bool CallWaiter::RunSteps() {
  std::unique_lock lock(mutex_);
  while (!is_done_ && !steps_.empty()) {
    const std::function<void()> step = std::move(steps_.front());
    steps_.pop_front();
    lock.unlock();
    ReleaseLoop(1);
    step();
    lock.lock();
  }
  has_event_ = is_done_;
  return is_done_;
}

void CallWaiter::RunCall(const std::function<Call()>& start,
                         const std::function<bool()>& is_interrupted) {
  ClaimLoop();
  const Call call = start();
  bool is_cancelled = false;
  while (true) {
    const TimePoint poll_time = std::chrono::steady_clock::now() + kInterruptionPollInterval;
    const auto get_remaining_time = [&] { return poll_time - std::chrono::steady_clock::now(); };
    do {
      if (ClaimLoop()) {
        const Handle timer = runtime_->GetLoop().StartTimer(get_remaining_time(), [] {});
        runtime_->DriveLoop([&] { return has_event_ || get_remaining_time() <= 0s; });
      } else {
        if (runtime_) runtime_->AssistDriver();
        std::unique_lock lock(mutex_);
        event_added_.wait_until(lock, poll_time, [this] { return has_event_.load(); });
      }
      if (RunSteps()) {
        ReleaseLoop(0);
        if (exception_) std::rethrow_exception(exception_);
        return;
      }
      if (exception_ && !std::exchange(is_cancelled, true)) call.Cancel();
    } while (get_remaining_time() > 0s);
    if (is_cancelled || !is_interrupted) continue;
    ReleaseLoop(1);
    CaptureException([&] { is_cancelled = is_interrupted(); });
    is_cancelled |= exception_ != nullptr;
    ClaimLoop();
    if (is_cancelled) call.Cancel();
  }
}

}  // namespace stripecache
