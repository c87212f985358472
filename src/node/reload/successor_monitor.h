// Ends a node's process when a standby in another container should continue the node.
#pragma once

#include <functional>
#include <optional>

#include "node/membership/handover_check.h"
#include "node/reload/handover_directory.h"

namespace stripecache {

class SuccessorMonitor {
 public:
  // The references must outlive the object. After `on_handover`, the process must publish its
  // snapshot and exit.
  SuccessorMonitor(Node& node, const HandoverDirectory& directory,
                   std::function<void()> on_handover);

  // For a node that must stop: accepts any standby from now on, and after `margin_timeout` calls
  // HandoverCheck::DropMargin. Calls `on_timeout` once no standby has waited for `timeout`.
  void AwaitSuccessor(Duration timeout, Duration margin_timeout, std::function<void()> on_timeout);

  // Whether a standby is waiting to take the lock.
  bool HasSuccessor() const { return check_.has_value(); }

 private:
  void PollRequests();
  bool IsAcceptable(const HandoverRequest& request);

  Node& node_;
  Environment& environment_;
  const HandoverDirectory& directory_;
  const std::function<void()> on_handover_;
  bool has_passed_ = false;
  TimePoint request_time_ = TimePoint::min();  // Of the latest acceptable request.
  TimePoint next_warning_time_;
  std::optional<HandoverCheck> check_;
  // These four are from AwaitSuccessor.
  std::optional<TimePoint> stop_time_;
  Duration timeout_{0};
  Duration margin_timeout_{0};
  std::function<void()> on_timeout_;
  Handle timer_;
};

}  // namespace stripecache
