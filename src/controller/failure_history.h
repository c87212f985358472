// The recent failures of one node id, across its incarnations.
#pragma once

#include "controller/controller_options.h"

namespace stripecache {

// A run lasts from a node's registration or return until its failure. After several short runs, the
// node is unstable until a run has lasted twice as long as the longest of them.
class FailureHistory {
 public:
  enum class Activity : uint8_t { kRunning, kStopping, kFailed };

  // Adds `elapsed` time in which the node's latest incarnation was `incarnation`. See SelfReport
  // for `crash_id`.
  void RecordActivity(IncarnationId incarnation, uint64_t crash_id, Activity activity,
                      Duration elapsed, const FailureDetectionOptions& options);

  bool IsUnstable() const;

 private:
  void ForgetRuns();

  IncarnationId incarnation_{};
  uint64_t crash_id_ = 0;
  Activity activity_ = Activity::kFailed;
  Duration activity_time_{0};
  int short_run_count_ = 0;
  Duration longest_short_run_{0};
};

}  // namespace stripecache
