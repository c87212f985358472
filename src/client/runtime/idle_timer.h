// A timer that also waits until its operation has no input left to process.
#pragma once

#include <functional>
#include <utility>

#include "net/environment.h"

namespace stripecache {

// While the client is the bottleneck, a silent node may just be unread, and a hedge would only add
// work. So the callback runs once the delay has passed and one poll of the sockets brings nothing.
class IdleTimer {
 public:
  // `get_progress` returns a number that changes with each reply or transferred block. `callback`
  // may destroy the timer.
  IdleTimer(Environment& environment, std::function<uint64_t()> get_progress,
            std::function<void()> callback)
      : environment_(environment),
        get_progress_(std::move(get_progress)),
        callback_(std::move(callback)) {}

  void Start(Duration delay) {
    is_running_ = true;
    timer_ = environment_.StartTimer(delay, [this] { WaitForEmptyPoll(); });
  }

  void Stop() {
    is_running_ = false;
    timer_ = {};
  }

  bool IsRunning() const { return is_running_; }

 private:
  void WaitForEmptyPoll() {
    timer_ = environment_.StartTimer(0s, [this, progress = get_progress_()] {
      if (get_progress_() != progress) return WaitForEmptyPoll();
      is_running_ = false;
      std::function<void()>{callback_}();
    });
  }

  Environment& environment_;
  const std::function<uint64_t()> get_progress_;
  const std::function<void()> callback_;
  bool is_running_ = false;
  Handle timer_;
};

}  // namespace stripecache
