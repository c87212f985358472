// Decides when a rollout may stop the next node after this process has started.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <vector>

#include "node/membership/membership_service.h"
#include "node/membership/peer_poll.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

// The process that this one replaces may have had chunks of any group, and this one may know
// nothing of it. So every group of the cluster must pass once, without the nodes that are stopping.
// A group passes when all its members vote and all its objects have k+m chunks. After
// readiness_stall_timeout without progress, it also passes if it would survive one more failure.
// Unless progress has stalled, the node must also have received its share of the slots.
//
// A group stays passed, so that a later fault does not make all nodes unready at once.
// journal/readiness.md compares the alternatives.
class ReadinessCheck {
 public:
  // Starts the check. The references must outlive it.
  ReadinessCheck(NodeContext& context, const MembershipService& membership);

  // Fails with kNotReady and the reason until all groups have passed, and while the node stops.
  Status GetStatus() const;

 private:
  struct PendingGroup {
    uint64_t lowest_backlog_bytes = UINT64_MAX;
    // These two are from the poll of the current round.
    bool has_all_voters = false;
    bool has_spare_voter = false;
  };

  // The surveys of one coordinator. It gets one at a time, so that it can still answer `status`.
  struct SurveyQueue {
    std::vector<GroupReachability> groups;
    Handle call;
    Handle timer;
  };

  void ScheduleRound();
  void StartRound();
  bool IsJoining() const;
  bool IsStalled() const;
  void RecordJoinProgress();
  void StartSurveys(const std::vector<ExitState>& peers);
  void StartNextSurvey(const Address& coordinator);
  void EndQueue(const Address& coordinator);
  void EvaluateSurvey(GroupIndex group, const RedundancySummary& summary);
  void FinishRound();

  NodeContext& context_;
  const MembershipService& membership_;
  // Absent until the node has taken over from its predecessor.
  std::optional<absl::btree_map<GroupIndex, PendingGroup>> pending_groups_;
  Status status_;
  uint64_t highest_chunk_bytes_ = 0;
  TimePoint progress_time_;
  Duration round_interval_;
  // These two cover the groups that have not passed in the current round.
  RedundancySummary remaining_;
  size_t unsafe_group_count_ = 0;
  std::optional<PeerPoll> poll_;
  std::map<Address, SurveyQueue> queues_;
  Handle round_timer_;
};

}  // namespace stripecache
