// The reconfiguration protocol for one group, in one term of a controller.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "protocol/membership_messages.h"

namespace stripecache {

using IncarnationPredicate = absl::FunctionRef<bool(IncarnationId)>;

// Returns the node that has the chunks of a member or chunk source, unless they are gone.
using ChunkOwnerFinder = absl::FunctionRef<std::optional<Member>(const Member&)>;

// The members of `current` choose their successors by single-decree Paxos: Q of them promise the
// term, and S accept the proposal. Performs no I/O: the caller sends the configuration to each node
// for which NeedsRequest holds, and passes on the reports.
class GroupDriver {
 public:
  GroupDriver(GroupConfiguration configuration, uint64_t term);

  const GroupConfiguration& GetConfiguration() const { return configuration_; }
  // Returns `next`, or `current` if the configuration is not joint.
  const MemberSet& GetTargetMembers() const;

  // Whether every member votes in this epoch, which is not joint and has no chunk source.
  bool IsIdle() const { return is_idle_; }
  // Whether a change that this term proposed is in progress.
  bool IsChanging() const { return configuration_.next && configuration_.epoch.term == term_; }
  // Whether an earlier term left a change incomplete, which this term must propose again.
  bool HasInheritedChange() const { return configuration_.next && !IsChanging(); }
  // Whether an earlier term may have chosen `next`, so that no other members may be proposed.
  bool IsBound() const { return is_bound_; }
  // Whether Q members of `current`, or their witnesses, have promised the term.
  bool IsPromised() const { return is_promised_; }
  bool CanPropose() const { return is_promised_ && !is_accepting_ && !(is_bound_ && IsChanging()); }
  // False from a change of the epoch until S members of `current` have it. Only then do the map,
  // new members and chunk sources get it, so every later term finds the epochs that they know.
  bool IsPublishable() const { return is_publishable_; }
  // Whether the member has reported that it votes, in this term and since it got its present slot.
  bool HasState(IncarnationId incarnation) const;
  // Whether fewer than S members can have the group's state. A member's report that it lacks the
  // state is final only if it satisfies `is_sealed`.
  bool HasLostRecords(IncarnationPredicate is_proven_dead, IncarnationPredicate is_sealed) const;

  // Whether the controller is waiting for a report from this voter or chunk source.
  bool NeedsRequest(IncarnationId incarnation) const;
  bool NeedsAcceptance(IncarnationId incarnation) const;
  // `report` is from a node that has promised the term. Ignored unless it has the current epoch.
  void RecordReport(IncarnationId incarnation, const GroupReport& report);
  // Counts the promises of the nodes that have the state files of dead members.
  void RecordWitnessPromises(IncarnationPredicate has_witness);
  // Takes the next step that the reports allow, and returns whether there was one. A change waits
  // for the state transfer of each merging member that does not satisfy `is_exempt`, but for a
  // retained member only until a timeout.
  bool AdvanceChange(TimePoint now, IncarnationPredicate is_exempt,
                     IncarnationPredicate is_proven_dead, ChunkOwnerFinder find_owner);

  // Returns the members whose state transfers have kept the change waiting for 10 s, although S of
  // their sources satisfy `is_reachable`. Call once per tick.
  std::vector<IncarnationId> DetectOverdueTransfers(TimePoint now,
                                                    IncarnationPredicate is_reachable);

  // Publishes a joint configuration, superseding any earlier one. Requires CanPropose, and the
  // members of `next` if IsBound.
  void ProposeMembers(const std::vector<Member>& members, uint8_t quorum_size,
                      ChunkOwnerFinder find_owner, const ZoneLayout& zones = {});
  // Returns whether it started an epoch in which `find_owner` has replaced or removed chunk
  // sources.
  bool UpdateChunkSources(ChunkOwnerFinder find_owner);
  // Returns an empty generation on `members`, whose join epochs it sets.
  GroupConfiguration BuildReset(MemberSet members, WallTime now, uint64_t random) const;
  // Requires that the witnesses of the present configuration have accepted `reset`.
  void StartReset(GroupConfiguration reset);

 private:
  bool HasReport(IncarnationId incarnation) const { return reports_.contains(incarnation); }
  bool IsVoter(IncarnationId incarnation) const;
  bool HasMerged(IncarnationId incarnation) const;
  bool HasAccepted(IncarnationId incarnation) const;
  bool HaveEnoughMerged(IncarnationPredicate is_proven_dead) const;
  Epoch GetAmendmentEpoch() const;
  Epoch GetDecisionEpoch() const;
  // Lists the present voters and chunk sources that have no slot in `successor` as its sources.
  void CarryOverChunkSources(GroupConfiguration& successor, ChunkOwnerFinder find_owner) const;
  void StartEpoch(GroupConfiguration successor);

  GroupConfiguration configuration_;
  uint64_t term_;
  absl::flat_hash_map<IncarnationId, GroupReport> reports_;
  std::vector<IncarnationId> retained_voters_;  // They had the state when the epoch started.
  std::optional<TimePoint> merge_deadline_;  // Present once only retained members delay the change.
  std::optional<TimePoint> transfer_deadline_;  // Present while the transfers have S sources.
  bool is_idle_ = false;
  bool is_publishable_ = true;
  bool is_promised_ = false;
  bool is_bound_ = false;
  bool is_accepting_ = false;
};

}  // namespace stripecache
