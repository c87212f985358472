// The event loop that the clients of a process share, and the choice of the thread that drives it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "net/loop/event_loop.h"

namespace stripecache {

// A blocked caller drives the loop if no other thread does, so a lone call involves no handoff
// between threads. A background thread, started on demand, drives it for all other work.
// Thread-safe. A forked child must neither use nor destroy an instance that it inherits.
class ClientRuntime : public std::enable_shared_from_this<ClientRuntime> {
 public:
  explicit ClientRuntime(std::unique_ptr<EventLoop> loop);
  ~ClientRuntime();

  // Only the thread-safe methods of the loop may be used outside its callbacks.
  EventLoop& GetLoop() { return *loop_; }
  bool IsInCallback() const { return loop_->IsInCallback(); }

  // Runs `callback` on the loop, after those posted earlier.
  void Post(std::function<void()> callback);
  // The loop keeps running while a copy of the result exists.
  std::shared_ptr<void> RetainLoop();
  // Fails with kSystemError if the loop needs the background thread and that cannot start.
  Status EnsureDriver();

  // Makes this thread the driver. Returns false if the loop has one.
  bool ClaimLoop();
  // Requires the claim.
  void DriveLoop(const std::function<bool()>& is_done) { loop_->RunUntil(is_done); }
  // For a caller without the claim. Starts its call on its own thread, unless many are in progress.
  void AssistDriver();
  // Gives up the claim. The background thread takes over if there is more work than the
  // `own_call_count` calls for which this thread will claim the loop again.
  void ReleaseLoop(size_t own_call_count = 0);

 private:
  class Wakeup;

  // These two require mutex_.
  Status StartBackgroundThread();
  void WakeBackgroundThread();

  const std::unique_ptr<EventLoop> loop_;
  std::atomic<size_t> work_count_ = 0;  // The live results of RetainLoop. Rises under mutex_.
  std::mutex mutex_;                    // Guards the members below.
  bool is_claimed_ = false;
  std::shared_ptr<Wakeup> wakeup_;  // Null until the background thread starts.
};

// Returns null if `runtime` is empty.
std::shared_ptr<void> RetainLoop(const std::weak_ptr<ClientRuntime>& runtime);

}  // namespace stripecache
