#include "controller/failure_history.h"

#include <algorithm>
#include <utility>

namespace stripecache {
namespace {

constexpr int kUnstableRunCount = 3;

}  // namespace

void FailureHistory::RecordActivity(IncarnationId incarnation, uint64_t crash_id, Activity activity,
                                    Duration elapsed, const FailureDetectionOptions& options) {
  const bool has_crashed = crash_id != 0 && std::exchange(crash_id_, crash_id) != crash_id;
  if (has_crashed || incarnation != incarnation_ || activity != activity_) {
    if (activity_ == Activity::kRunning && activity != Activity::kStopping &&
        activity_time_ < options.short_run_limit) {
      ++short_run_count_;
      longest_short_run_ = std::max(longest_short_run_, activity_time_);
    }
    incarnation_ = incarnation;
    activity_ = activity;
    activity_time_ = 0s;
  }
  activity_time_ += elapsed;
  const bool is_held_back = IsUnstable() && activity == Activity::kRunning;
  if (activity_time_ >= (is_held_back ? std::max(options.min_stable_run, 2 * longest_short_run_)
                                      : options.short_run_limit)) {
    ForgetRuns();
  }
}

bool FailureHistory::IsUnstable() const { return short_run_count_ >= kUnstableRunCount; }

void FailureHistory::ForgetRuns() {
  short_run_count_ = 0;
  longest_short_run_ = 0s;
}

}  // namespace stripecache
