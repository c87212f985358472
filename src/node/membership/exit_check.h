// Finds out, without the controller, whether this node could exit now and lose no object.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "node/node_context.h"
#include "protocol/exit_messages.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

// Call PollPeers, and after it SurveyGroups. Neither runs its callback before it returns, and the
// callbacks may destroy this object.
class ExitCheck {
 public:
  explicit ExitCheck(NodeContext& context) : context_(context) {}

  // Passes on the states of the other holders of this node's groups that answer.
  void PollPeers(std::function<void(std::vector<ExitState>)> on_done);

  // Surveys this node's groups as if only this node and `peers` were running. The result is
  // kUnavailable unless every object is readable from `peers` alone.
  void SurveyGroups(const std::vector<ExitState>& peers,
                    std::function<void(Result<RedundancySummary>)> on_done);

 private:
  template <typename Request, typename Callback>
  void AddCall(const Address& address, const Request& request, Callback on_response);
  void WaitForResponses(std::function<void()> on_done);
  void FinishCalls();
  Result<RedundancySummary> EvaluateSurvey(size_t inquorate_group_count) const;

  NodeContext& context_;
  std::vector<ExitState> peers_;
  RedundancySummary summary_;
  std::vector<Handle> calls_;
  size_t response_count_ = 0;
  std::function<void()> on_calls_done_;
  Handle timer_;
};

}  // namespace stripecache
