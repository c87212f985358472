// The caller's side of a call: waits for its end, and runs the steps that must not run on the loop.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>

#include "stripecache/call.h"
#include "stripecache/status.h"

namespace stripecache {

class ClientRuntime;

// DelegateStep and MarkDone are thread-safe. The other methods belong to the caller's thread.
class CallWaiter {
 public:
  // For a blocking call. RunCall drives the loop of `runtime` whenever it is free.
  explicit CallWaiter(std::shared_ptr<ClientRuntime> runtime) : runtime_(std::move(runtime)) {}
  // For an asynchronous call. `on_event` runs, on any thread, when RunSteps has something to do.
  explicit CallWaiter(std::function<void()> on_event) : on_event_(std::move(on_event)) {}

  // Runs `on_result(step())` on the caller's thread, unless the call ends first. Only `step` may
  // block, or make other calls. If it throws, the call is cancelled, and RunCall rethrows at its
  // end.
  template <typename Step, typename Outcome>
  void DelegateStep(Step step, Callback<Outcome> on_result) {
    AddEvent([this, step = std::move(step), on_result = std::move(on_result)] {
      Outcome outcome = Status(StatusCode::kInterrupted, "the caller's function has thrown");
      CaptureException([&] { outcome = step(); });
      ClaimLoop();
      on_result(std::move(outcome));
    });
  }
  // The waiter may be destroyed as soon as this is called.
  void MarkDone() { AddEvent(nullptr); }

  // Runs the delegated steps, and returns whether the call is done.
  bool RunSteps();
  // Calls `start`, which must not block, and returns when that call is done. Cancels it once
  // `is_interrupted`, which may be null, returns true.
  void RunCall(const std::function<Call()>& start, const std::function<bool()>& is_interrupted);

 private:
  void AddEvent(std::function<void()> step);
  void CaptureException(absl::FunctionRef<void()> function);
  bool ClaimLoop();
  void ReleaseLoop(size_t own_call_count);

  const std::shared_ptr<ClientRuntime> runtime_;
  const std::function<void()> on_event_;
  bool has_loop_ = false;
  std::exception_ptr exception_;  // The first that a step has thrown.
  std::mutex mutex_;              // Guards the members below.
  std::condition_variable event_added_;
  std::deque<std::function<void()>> steps_;
  bool is_done_ = false;
  std::atomic<bool> has_event_ = false;  // The loop reads it without the mutex.
};

}  // namespace stripecache
