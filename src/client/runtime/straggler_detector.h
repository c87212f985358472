// Decides when an operation stops relying on a member whose reply is late.
#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "net/environment.h"

namespace stripecache {

// A timer alone cannot tell a slow member from a congested link or a busy client, for which a hedge
// would only add work. So a request gets a deadline only from the replies to other requests, and a
// check runs only once a poll of the sockets has brought nothing.
class StragglerDetector {
 public:
  // `get_progress` returns a number that changes with each input that postpones a check.
  // `check_requests` may destroy the detector.
  StragglerDetector(Environment& environment, Duration max_wait_time,
                    std::function<uint64_t()> get_progress, std::function<void()> check_requests)
      : environment_(environment),
        max_wait_time_(max_wait_time),
        get_progress_(std::move(get_progress)),
        check_requests_(std::move(check_requests)) {}

  // Without a `deadline`, a request is late at `max_wait_time` after `wait_start_time`.
  bool IsLate(std::optional<TimePoint> deadline, TimePoint wait_start_time) const {
    return environment_.GetTime() >= deadline.value_or(wait_start_time + max_wait_time_);
  }

  void ScheduleCheck(Duration delay) {
    timer_ = environment_.StartTimer(delay, [this] { WaitForEmptyPoll(); });
  }
  void CancelCheck() { timer_.reset(); }
  bool IsCheckScheduled() const { return timer_.has_value(); }

 private:
  void WaitForEmptyPoll() {
    timer_ = environment_.StartTimer(0s, [this, progress = get_progress_()] {
      if (get_progress_() != progress) return WaitForEmptyPoll();
      const std::function<void()> check_requests = check_requests_;
      CancelCheck();
      check_requests();
    });
  }

  Environment& environment_;
  const Duration max_wait_time_;
  const std::function<uint64_t()> get_progress_;
  const std::function<void()> check_requests_;
  std::optional<Handle> timer_;
};

}  // namespace stripecache
