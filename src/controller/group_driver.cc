#include "controller/group_driver.h"

#include <absl/algorithm/container.h>

#include "placement/configuration.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

GroupDriver::GroupDriver(GroupConfiguration configuration, uint64_t term)
    : configuration_(std::move(configuration)), term_(term) {}

const MemberSet& GroupDriver::GetTargetMembers() const {
  return configuration_.next ? *configuration_.next : configuration_.current;
}

bool GroupDriver::IsVoter(IncarnationId incarnation) const {
  const auto report = reports_.find(incarnation);
  return report != reports_.end() && report->second.is_voter;
}

bool GroupDriver::HasState(IncarnationId incarnation) const {
  return HasReport(incarnation) ? IsVoter(incarnation)
                                : absl::c_linear_search(retained_voters_, incarnation);
}

bool GroupDriver::HasMerged(IncarnationId incarnation) const {
  const auto report = reports_.find(incarnation);
  return report != reports_.end() && report->second.has_merged;
}

bool GroupDriver::HasAccepted(IncarnationId incarnation) const {
  const auto report = reports_.find(incarnation);
  return report != reports_.end() && report->second.has_accepted;
}

bool GroupDriver::HasLostRecords(IncarnationPredicate is_proven_dead,
                                 IncarnationPredicate is_sealed) const {
  return CountMembers(configuration_.current, [&](IncarnationId member) {
           return is_proven_dead(member) ||
                  (HasReport(member) && !IsVoter(member) && is_sealed(member));
         }) >= configuration_.current.quorum_size;
}

bool GroupDriver::NeedsAcceptance(IncarnationId incarnation) const {
  return is_accepting_ && FindSlot(configuration_.current, incarnation) != nullptr &&
         !HasAccepted(incarnation);
}

bool GroupDriver::NeedsRequest(IncarnationId incarnation) const {
  if (HasMerged(incarnation)) return NeedsAcceptance(incarnation);
  if (!is_publishable_) return FindSlot(configuration_.current, incarnation) != nullptr;
  return !HasReport(incarnation) || FindSlot(configuration_, incarnation) != nullptr;
}

void GroupDriver::RecordReport(IncarnationId incarnation, const GroupReport& report) {
  // A voter stays one throughout an epoch, so a report to the contrary was delayed.
  if (report.epoch != configuration_.epoch || (IsVoter(incarnation) && !report.is_voter)) return;
  reports_[incarnation] = report;
  const MemberSet& current = configuration_.current;
  is_idle_ =
      !configuration_.next && configuration_.chunk_sources.empty() &&
      CountMembers(current, std::bind_front(&GroupDriver::HasMerged, this)) == current.slots.size();
  if (is_promised_) return;
  const size_t promise_count =
      CountMembers(current, std::bind_front(&GroupDriver::HasReport, this));
  if (promise_count < current.quorum_size) return;
  is_promised_ = true;
  is_bound_ = configuration_.next &&
              CountMembers(current, std::bind_front(&GroupDriver::HasAccepted, this)) > 0;
}

void GroupDriver::RecordWitnessPromises(IncarnationPredicate has_witness) {
  const size_t promise_count = CountMembers(configuration_.current, [&](IncarnationId member) {
    return HasReport(member) || has_witness(member);
  });
  if (is_promised_ || promise_count < configuration_.current.quorum_size) return;
  is_promised_ = true;
  // A state file has the proposal, but does not say whether the member went on to accept it.
  is_bound_ = configuration_.next.has_value();
}

bool GroupDriver::HaveEnoughMerged(IncarnationPredicate is_proven_dead) const {
  const MemberSet& next = *configuration_.next;
  const size_t merged_count = CountMembers(next, std::bind_front(&GroupDriver::HasMerged, this));
  if (merged_count >= next.quorum_size) return true;
  const MemberSet& current = configuration_.current;
  if (!is_bound_ || CountMembers(current, std::bind_front(&GroupDriver::IsVoter, this)) <
                        GetIntersectionSize(current)) {
    return false;
  }
  // No other members may be proposed, so the change ends without the dead ones, which never vote.
  // The following change replaces them, or resets the group if they are a quorum.
  const size_t dead_count = CountMembers(
      next, [&](IncarnationId member) { return is_proven_dead(member) && !HasMerged(member); });
  return dead_count >= next.quorum_size || (merged_count >= GetIntersectionSize(next) &&
                                            merged_count + dead_count >= next.quorum_size);
}

bool GroupDriver::AdvanceChange(TimePoint now, IncarnationPredicate is_exempt,
                                IncarnationPredicate is_proven_dead, ChunkOwnerFinder find_owner) {
  const MemberSet& current = configuration_.current;
  const size_t intersection_size = GetIntersectionSize(current);
  if (!is_publishable_) {
    is_publishable_ =
        CountMembers(current, std::bind_front(&GroupDriver::HasReport, this)) >= intersection_size;
    return is_publishable_;
  }
  if (!IsChanging()) return false;
  const MemberSet& next = *configuration_.next;
  if (!is_accepting_) {
    // Waiting for every new member keeps the change open to superseding if one of them fails.
    const auto is_awaited = [&](IncarnationId member) {
      return !HasMerged(member) && !is_exempt(member);
    };
    const size_t new_member_count = CountMembers(next, [&](IncarnationId member) {
      return FindSlot(current, member) == nullptr && is_awaited(member);
    });
    if (new_member_count > 0 || !HaveEnoughMerged(is_proven_dead)) return false;
    // A retained member that has not merged would stop being a witness of leases. The wait has a
    // timeout, because a joint configuration has no repair.
    constexpr Duration kRetainedMergeTimeout = 10s;
    if (!merge_deadline_) merge_deadline_ = now + kRetainedMergeTimeout;
    is_accepting_ = !MustRetainedMembersMerge(configuration_) || now >= *merge_deadline_ ||
                    CountMembers(next, is_awaited) == 0;
    return is_accepting_;
  }
  const size_t accept_count =
      CountMembers(current, std::bind_front(&GroupDriver::HasAccepted, this));
  if (accept_count < intersection_size) return false;

  GroupConfiguration successor{configuration_.group, GetDecisionEpoch(), configuration_.generation,
                               next};
  CarryOverChunkSources(successor, find_owner);
  // A quorum of `next` has promised this term. If the proposal is this term's own, no lower term
  // has known it as chosen, so those promises already cover the next change.
  is_promised_ = !is_bound_;
  is_bound_ = false;
  StartEpoch(std::move(successor));
  return true;
}

std::vector<IncarnationId> GroupDriver::DetectOverdueTransfers(TimePoint now,
                                                               IncarnationPredicate is_reachable) {
  constexpr Duration kTransferTimeout = 10s;
  const MemberSet& current = configuration_.current;
  const auto is_source = [&](IncarnationId member) {
    return IsVoter(member) && is_reachable(member);
  };
  if (!IsChanging() || is_accepting_ ||
      CountMembers(current, is_source) < GetIntersectionSize(current)) {
    transfer_deadline_.reset();
    return {};
  }
  if (!transfer_deadline_) transfer_deadline_ = now + kTransferTimeout;
  if (now < *transfer_deadline_) return {};
  std::vector<IncarnationId> members;
  for (const Slot& slot : configuration_.next->slots) {
    if (!HasMerged(slot.member.incarnation)) members.push_back(slot.member.incarnation);
  }
  return members;
}

Epoch GroupDriver::GetAmendmentEpoch() const {
  const Epoch& epoch = configuration_.epoch;
  return {epoch.configuration_number | 1, term_, epoch.attempt + 1};
}

Epoch GroupDriver::GetDecisionEpoch() const {
  return {(configuration_.epoch.configuration_number | 1) + 1, term_, 0};
}

void GroupDriver::ProposeMembers(const std::vector<Member>& members, uint8_t quorum_size,
                                 ChunkOwnerFinder find_owner, const ZoneLayout& zones) {
  CHECK(CanPropose() && (!is_bound_ || members == ListMembers(*configuration_.next)), "group {}",
        configuration_.group);
  GroupConfiguration successor{configuration_.group, GetAmendmentEpoch(), configuration_.generation,
                               configuration_.current,
                               MemberSet{.quorum_size = quorum_size, .zones = zones}};
  for (const Member& member : members) {
    // A new join epoch also makes the members of a superseded proposal repeat their transfer.
    const Slot* retained = FindSlot(configuration_.current, member.incarnation);
    successor.next->slots.push_back(retained != nullptr ? *retained
                                                        : Slot{member, successor.epoch});
  }
  CarryOverChunkSources(successor, find_owner);
  StartEpoch(std::move(successor));
}

bool GroupDriver::UpdateChunkSources(ChunkOwnerFinder find_owner) {
  const auto is_unchanged = [&](const Member& source) { return find_owner(source) == source; };
  if (!is_promised_ || configuration_.next ||
      absl::c_all_of(configuration_.chunk_sources, is_unchanged)) {
    return false;
  }
  GroupConfiguration successor{configuration_.group, GetAmendmentEpoch(), configuration_.generation,
                               configuration_.current};
  CarryOverChunkSources(successor, find_owner);
  StartEpoch(std::move(successor));
  return true;
}

GroupConfiguration GroupDriver::BuildReset(MemberSet members, WallTime now, uint64_t random) const {
  // If the store is old and the state files are lost, only clients remember the latest generation
  // and epoch. The random step avoids that generation; it need not be exceeded, so an overflow is
  // safe. The wall clock usually exceeds that epoch, which saves clients a map fetch.
  constexpr uint32_t kMaxGenerationStep = 1 << 20;
  const uint32_t generation = configuration_.generation + 1 + random % kMaxGenerationStep;
  const auto seconds = static_cast<uint64_t>(std::max<int64_t>(now.time_since_epoch() / 1s, 0));
  // The number also exceeds that of a decision for `next`, and of its amendments.
  Epoch epoch = GetDecisionEpoch();
  epoch.configuration_number = std::max(epoch.configuration_number + 2, seconds * 1000);
  for (Slot& slot : members.slots) slot.join_epoch = epoch;
  return {configuration_.group, epoch, generation, std::move(members)};
}

void GroupDriver::StartReset(GroupConfiguration reset) {
  is_promised_ = false;
  is_bound_ = false;
  StartEpoch(std::move(reset));
}

void GroupDriver::CarryOverChunkSources(GroupConfiguration& successor,
                                        ChunkOwnerFinder find_owner) const {
  for (const Member& holder : GetChunkHolders(configuration_)) {
    if (FindSlot(successor, holder.incarnation) != nullptr) continue;
    const std::optional<Member> owner = find_owner(holder);
    if (owner && FindSlot(successor, owner->incarnation) == nullptr &&
        !absl::c_linear_search(successor.chunk_sources, *owner)) {
      successor.chunk_sources.push_back(*owner);
    }
  }
}

void GroupDriver::StartEpoch(GroupConfiguration successor) {
  merge_deadline_.reset();
  transfer_deadline_.reset();
  CHECK(successor.epoch > configuration_.epoch, "group {}", successor.group);
  std::vector<IncarnationId> voters;
  for (const Slot& slot : successor.current.slots) {
    const IncarnationId member = slot.member.incarnation;
    if (slot.join_epoch != successor.epoch && HasState(member)) voters.push_back(member);
  }
  retained_voters_ = std::move(voters);
  configuration_ = std::move(successor);
  reports_.clear();
  is_idle_ = false;
  is_publishable_ = false;
  is_accepting_ = false;
}

}  // namespace stripecache
