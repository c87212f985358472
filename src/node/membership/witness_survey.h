// Finds the leases of a group that no write has invalidated, from the grants of its members.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "node/node_context.h"
#include "protocol/lease_messages.h"

namespace stripecache {

// A write of an earlier epoch has left no more valid witnesses than its quorum omitted. A lease
// with more has therefore seen no such write; docs/internals/leases.md has the argument.
class WitnessSurvey {
 public:
  // Asks every member of `members` in `epoch`, because some are no witnesses. `on_done` receives
  // the confirmed leases. It runs only from the Environment, and may destroy the survey.
  WitnessSurvey(NodeContext& context, GroupIndex group, const Epoch& epoch,
                const MemberSet& members, std::function<void(std::vector<WitnessGrant>)> on_done);
  WitnessSurvey(const WitnessSurvey&) = delete;
  WitnessSurvey& operator=(const WitnessSurvey&) = delete;

  bool IsDone() const { return sources_.empty(); }

 private:
  struct Source {
    Member member;
    std::string start_after;
    Handle step;  // A call, or the timer before its retry.
  };
  struct Tally {
    TimePoint expiry = TimePoint::min();
    std::vector<size_t> omitted_member_counts;  // One for each witness, in ascending order.
  };

  void RequestPage(Source& source);
  void HandlePage(Source& source, const Response<ReadWitnessesRequest>& response);
  // Whether `tally` confirms its lease, given `added_count` more witnesses.
  bool IsConfirmed(const Tally& tally, size_t added_count = 0) const;
  bool CanAnswersChangeResult() const;
  void RestartTimeout();
  void FinishSurvey();

  NodeContext& context_;
  const GroupIndex group_;
  const Epoch epoch_;
  const size_t intersection_size_;
  const std::function<void(std::vector<WitnessGrant>)> on_done_;
  std::vector<Source> sources_;
  size_t outstanding_count_;
  size_t answer_count_ = 0;
  std::map<std::pair<std::string, uint64_t>, Tally> tallies_;  // By key and lease_id.
  Handle timeout_timer_;
};

}  // namespace stripecache
