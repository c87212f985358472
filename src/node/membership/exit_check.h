// Finds out, without the controller, whether this node could exit now and lose no object.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "node/membership/peer_poll.h"
#include "node/node_context.h"
#include "protocol/exit_messages.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

// Call PollPeers, and after it SurveyGroups. Neither runs its callback before it returns, and the
// callbacks may destroy this object.
class ExitCheck {
 public:
  // With `is_final`, the node exits whatever the result, and the drain may still be changing its
  // groups. Such changes then fail the check only if m other holders of a group are absent.
  explicit ExitCheck(NodeContext& context, bool is_final = false)
      : context_(context), is_final_(is_final) {}

  // Passes on the states of the other holders of this node's groups that answer. SurveyGroups
  // requires `lists_votes`.
  void PollPeers(bool lists_votes, std::function<void(std::vector<ExitState>)> on_done);

  // Surveys this node's groups as if only this node and `peers` were running. The result is
  // kUnavailable unless every object is readable from `peers` alone.
  void SurveyGroups(const std::vector<ExitState>& peers,
                    std::function<void(Result<RedundancySummary>)> on_done);

  // Whether a member or source is absent from a survey of groups that have objects. A recent set
  // may have a chunk there, although the survey has not seen its record yet.
  bool HasAbsentHolder() const { return absent_count_ > 0 && HasObjects(); }
  // The most other holders that are absent from one surveyed group.
  size_t GetAbsentCount() const { return absent_count_; }

 private:
  template <typename Request, typename Callback>
  void AddCall(const Address& address, const Request& request, Callback on_response);
  void WaitForResponses(std::function<void()> on_done);
  void FinishCalls();
  bool HasObjects() const;
  bool RequiresSameEpochs() const;
  Result<RedundancySummary> EvaluateSurvey(size_t inquorate_group_count) const;

  NodeContext& context_;
  const bool is_final_;
  std::optional<PeerPoll> poll_;
  std::vector<GroupEpoch> polled_epochs_;
  size_t absent_count_ = 0;
  bool has_peer_objects_ = false;  // In a group of this node, which may have missed their sets.
  RedundancySummary summary_;
  std::vector<Handle> calls_;
  size_t response_count_ = 0;
  std::function<void()> on_calls_done_;
  Handle timer_;
};

}  // namespace stripecache
