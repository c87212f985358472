// Sends one LeaseRequest to every voter of a key's group, and collects the replies.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/group_fan_out.h"
#include "protocol/lease_messages.h"

namespace stripecache {

inline constexpr Duration kLeaseRoundTimeout = 1s;

inline constexpr Duration kLeaseDuration = 10s;
inline constexpr Duration kLeaseRenewalInterval = 2s;

struct LeaseGrant {
  std::string key;
  uint64_t lease_id = 0;
  // The grants that arrived before the computation began.
  std::map<IncarnationId, uint64_t> witness_grant_ids;
  // See LeaseRequest.
  bool is_result_unstorable = false;
  bool cancels_commit = false;
  // The maximum of the witnesses' LeaseReply::highest_value_version.
  Version highest_value_version;

  // Returns 0 if `member` is not a witness.
  uint64_t GetWitnessGrantId(const Member& member) const;
};

// Unlike QuorumCall, it waits briefly for the members beyond a quorum, because each further witness
// lets the lease survive one more failure. It never repeats a request.
class LeaseRound {
 public:
  struct Voter : GroupPeer {
    std::optional<LeaseReply> reply;  // Absent after a failure or a timeout.
  };

  // `on_done` runs within kLeaseRoundTimeout, unless `owner` is done. It may destroy the round.
  LeaseRound(OperationBase& owner, const LeaseGrant& grant, LeaseMode mode,
             std::function<void()> on_done);
  LeaseRound(const LeaseRound&) = delete;
  LeaseRound& operator=(const LeaseRound&) = delete;

  const GroupFanOut<Voter>& GetVoterReplies() const { return voters_; }
  bool IsAnsweredByQuorum() const;
  bool IsGrantedByQuorum() const;
  bool IsHeldByOther() const;
  // Whether the client has learned another configuration since the round began.
  bool IsOutdated() const;
  // Returns the last error that a retry cannot change, or OK.
  const Status& GetRejection() const { return rejection_; }

 private:
  void HandleResponse(Voter& voter, Response<LeaseRequest>& response);
  void Finish();

  OperationBase& owner_;
  const LeaseMode mode_;
  std::function<void()> on_done_;
  GroupFanOut<Voter> voters_;
  size_t response_count_ = 0;
  Status rejection_;
  std::vector<Handle> timers_;
};

// Requires that the client has a map.
ConfigurationPointer GetKeyConfiguration(const ClusterView& view, std::string_view key);

}  // namespace stripecache
