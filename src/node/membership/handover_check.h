// Decides when a node may pass its memory to a process at another address.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/membership/exit_check.h"
#include "node/node.h"

namespace stripecache {

// That process is a new incarnation, so the node's votes and chunks are absent until the controller
// has put it in the node's slots. Any number of nodes may wait at once. They take turns by the
// claims of ExitDrain, and one proceeds only if its groups keep their quorums and every object
// could lose one more chunk without it. With m = 1, every object must have all its chunks.
class HandoverCheck {
 public:
  // `node` must outlive the object. After `on_passed`, it must exit or destroy the object.
  HandoverCheck(Node& node, std::function<void()> on_passed);
  HandoverCheck(const HandoverCheck&) = delete;
  HandoverCheck& operator=(const HandoverCheck&) = delete;
  ~HandoverCheck() { SetClaim(false); }

  // From now on, it suffices that every object stays readable.
  void DropMargin() { has_margin_ = false; }

 private:
  void StartCheck();
  void HandlePeerStates(const std::vector<ExitState>& peers);
  void HandleSurvey(const Result<RedundancySummary>& summary);
  void ScheduleCheck(const std::string& blocking_reason);
  void SetClaim(bool has_claim);

  Node& node_;
  NodeContext& context_;
  const std::function<void()> on_passed_;
  bool has_margin_ = true;
  bool has_claim_ = false;
  std::optional<ExitCheck> check_;
  TimePoint next_log_time_;
  Handle timer_;
};

}  // namespace stripecache
