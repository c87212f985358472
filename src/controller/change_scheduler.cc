#include "controller/change_scheduler.h"

#include <absl/algorithm/container.h>

#include <cmath>

#include "placement/configuration.h"

namespace stripecache {
namespace {

// Each tick starts a tenth of the changes that are ready, but at least this many. That spreads the
// state transfers after one failure over a second or two, and still handles a mass failure quickly.
constexpr size_t kMinProposalsPerTick = 4;
constexpr size_t kBacklogDivisor = 10;
// ControllerOptions::max_changes_per_tick applies to each this many nodes.
constexpr size_t kNodeCountPerChangeLimit = 384;
// This many nodes drain all their slots at once. More nodes share that number of slots.
constexpr double kUnlimitedDrainCount = 2;
// A node gets this many former slots back at a time. It may be nearly full, and each state transfer
// needs heap memory.
constexpr int kMaxReturnCount = 4;
// Limits how long the joins of other nodes postpone the rebalancing to a node.
constexpr int kMaxRebalanceDelayFactor = 5;
// After this time without any new change, a stalled node's slots move regardless of other limits.
constexpr Duration kStallTimeout = 10s;
// After a plan, nodes that join wait this long for each of its moves, so that planning takes about
// a tenth of the controller's time while hundreds of nodes start.
constexpr Duration kJoinDelayPerMove = 50us;
// A completed plan that depends on the sizes of slots is repeated at this interval.
constexpr Duration kReplanInterval = 5s;

bool IsChunkHolder(const std::vector<GroupDriver>& drivers, const Member& node) {
  return absl::c_any_of(drivers, [&](const GroupDriver& driver) {
    const GroupConfiguration& configuration = driver.GetConfiguration();
    return FindSlot(configuration, node.incarnation) != nullptr ||
           absl::c_linear_search(configuration.chunk_sources, node);
  });
}

// Returns the groups in which `node` is a member of `next` only.
std::vector<GroupIndex> ListJoiningGroups(const std::vector<GroupDriver>& drivers,
                                          IncarnationId node) {
  std::vector<GroupIndex> groups;
  for (const GroupDriver& driver : drivers) {
    if (FindSlot(driver.GetTargetMembers(), node) != nullptr &&
        FindSlot(driver.GetConfiguration().current, node) == nullptr) {
      groups.push_back(driver.GetConfiguration().group);
    }
  }
  return groups;
}

// Returns whether `node` is full of chunks that it holds only as a chunk source. It cannot evict
// those, so it would reject every upload for a new slot.
bool IsFullChunkSource(const std::vector<GroupDriver>& drivers, const RegisteredNode& node) {
  return node.last_report.memory.is_full &&
         absl::c_none_of(drivers,
                         [&](const GroupDriver& driver) {
                           return FindSlot(driver.GetConfiguration(), node.GetIncarnation()) !=
                                  nullptr;
                         }) &&
         IsChunkHolder(drivers, node.info.member);
}

}  // namespace

ChangeScheduler::ChangeScheduler(Environment& environment, const ControllerOptions& options,
                                 const ClusterParameters& parameters, const NodeRegistry& registry,
                                 const std::vector<GroupDriver>& drivers)
    : environment_(environment),
      options_(options),
      parameters_(parameters),
      registry_(registry),
      drivers_(drivers),
      is_layout_outdated_(parameters.group_count),
      slot_bytes_(parameters.group_count),
      plan_(parameters.group_count) {}

bool ChangeScheduler::IsReachable(const Member& member) const {
  return registry_.GetNode(member.incarnation).IsReachable();
}

Status ChangeScheduler::ValidateDrain(const std::vector<std::string>& node_ids) const {
  size_t remaining_count = 0;
  size_t stripe_chunk_count = 0;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (registry_.NeedsReplacement(node.GetIncarnation())) continue;
    stripe_chunk_count =
        std::max<size_t>(stripe_chunk_count, node.last_report.max_stripe_chunk_count);
    // A silent node may be gone, or be an earlier incarnation from an old store.
    if (!node_ids.empty() && !(node.HasReported() && node.IsReachable())) continue;
    remaining_count += !node.IsLeaving() && !node.IsAssignmentDeferred() &&
                       !absl::c_linear_search(node_ids, node.info.node_id);
  }
  if (remaining_count < GetMinSlotCount(parameters_)) {
    return MakeError(StatusCode::kRefused,
                     "the drain would leave {} nodes, but parity m = {} needs at least {}",
                     remaining_count, parameters_.parity_chunk_count, GetMinSlotCount(parameters_));
  }
  if (remaining_count < stripe_chunk_count) {
    return MakeError(StatusCode::kRefused,
                     "the drain would leave {} nodes, but stored stripes have {} chunks",
                     remaining_count, stripe_chunk_count);
  }
  return node_ids.empty() ? Status() : zones_.ValidateDrain(node_ids);
}

PlannerInput ChangeScheduler::BuildPlannerInput() {
  // Failures can make an accepted drain impossible. It then waits until nodes are added.
  const bool can_drain = ValidateDrain().IsOk();
  PlannerInput input{.rack_slot_limit = parameters_.parity_chunk_count};
  std::vector<bool> counted_nodes;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    PlannerNode& planned = input.nodes.emplace_back(
        PlannerNode{node.info.member, node.info.rack, node.info.memory_bytes});
    planned.zone = node.info.zone;
    // The former slots of a node that has its share would only cause new plans.
    if (capacity_.IsBelowShare(node.GetIncarnation())) {
      absl::c_copy_if(node.last_report.memory.former_slots,
                      std::back_inserter(planned.former_slots), [&](const FormerSlot& slot) {
                        return slot.group < drivers_.size() &&
                               absl::c_linear_search(
                                   drivers_[slot.group].GetConfiguration().chunk_sources,
                                   node.info.member);
                      });
    }
    planned.is_stalled = node.last_report.memory.is_stalled;
    bool counts_toward_slots = true;
    if (registry_.NeedsReplacement(node.GetIncarnation())) {
      planned.disposition = NodeDisposition::kFailed;
      // A small cluster keeps N for a while, in case the node is only restarting.
      counts_toward_slots = !node.IsSuperseded() && !node.health.is_quarantined &&
                            node.failure.suspicion < options_.failure_detection.replacement_timeout;
    } else if ((node.drain.is_requested || node.HasDrainTurn()) && can_drain) {
      planned.disposition = NodeDisposition::kDraining;
      counts_toward_slots = false;
    } else if (node.drain.is_requested) {
      // The operator may have been told that the node is empty, and can stop it at any time.
      planned.memory_bytes = 0;
      counts_toward_slots = false;
    }
    // Such a node keeps its slots but cannot repair, so its groups need the other nodes too.
    const bool keeps_unusable_slots = counts_toward_slots && !node.CanJoinGroups();
    // A cluster that cannot drain needs its stopping and unstable nodes, or else the redundancy
    // that their exits wait for never returns. One that no group names may have exited a moment
    // ago, unless it is waiting to hand over inherited chunks.
    if (can_drain ? node.IsStopping() || node.IsAssignmentDeferred()
                  : node.IsStopping() && !node.MayHaveInheritedChunks() &&
                        !IsChunkHolder(drivers_, node.info.member)) {
      planned.memory_bytes = 0;
      counts_toward_slots &= !can_drain;
    }
    if (can_drain && !node.CanJoinGroups())
      planned.aborted_groups = ListJoiningGroups(drivers_, node.GetIncarnation());
    counted_nodes.push_back(counts_toward_slots);
    input.slot_count += counts_toward_slots;
    input.growth_slot_count += counts_toward_slots || keeps_unusable_slots;
  }
  input.growth_slot_count = std::min<size_t>(input.growth_slot_count, options_.max_slot_count);
  input.slot_count = std::max(std::min<size_t>(input.slot_count, options_.max_slot_count),
                              GetMinSlotCount(parameters_));
  zones_.UpdatePolicy(counted_nodes, environment_.GetTime(), input);
  return input;
}

SlotPlan ChangeScheduler::PlanInheritedSlots(std::vector<std::vector<Member>>& groups) const {
  SlotPlan plan(groups.size());
  for (GroupIndex group = 0; group < groups.size(); ++group) {
    for (Member& member : groups[group]) {
      const std::optional<Member> owner = registry_.FindChunkOwner(member);
      if (!owner || owner == member || absl::c_linear_search(groups[group], *owner)) continue;
      const RegisteredNode& node = registry_.GetNode(owner->incarnation);
      if (node.HasReported() && node.IsReachable() && !node.IsLeaving() &&
          !node.IsAssignmentDeferred() && !registry_.NeedsReplacement(owner->incarnation)) {
        plan[group].push_back({ChangeReason::kFailure, std::exchange(member, *owner), owner});
      }
    }
  }
  return plan;
}

void ChangeScheduler::AddReportedSizes(PlannerInput& input) {
  for (PlannerNode& planned : input.nodes) {
    const RegisteredNode& node = registry_.GetNode(planned.member.incarnation);
    // An earlier release reports no capacity.
    const uint64_t capacity_bytes = node.last_report.memory.capacity_bytes;
    planned.capacity_bytes =
        std::min(capacity_bytes > 0 ? capacity_bytes : UINT64_MAX, node.info.memory_bytes);
    if (!node.IsReachable()) continue;
    for (const auto& [group, size_bytes] : node.last_report.memory.slot_sizes) {
      if (group < slot_bytes_.size()) slot_bytes_[group] = size_bytes;
    }
  }
  input.slot_bytes = slot_bytes_;
}

bool ChangeScheduler::CanDelayPlan(const PlannerInput& input) const {
  // A plan with pending moves keeps the status at `rebalancing`.
  if (!planned_input_ || pending_slot_counts_.empty() ||
      environment_.GetTime() >= next_join_plan_time_ ||
      input.nodes.size() <= planned_input_->nodes.size()) {
    return false;
  }
  PlannerInput without_new_nodes = input;
  without_new_nodes.nodes.resize(planned_input_->nodes.size());
  return without_new_nodes == planned_input_;
}

void ChangeScheduler::UpdatePlan() {
  const TimePoint now = environment_.GetTime();
  if (!planned_input_) {
    for (const GroupDriver& driver : drivers_)
      zones_.ObserveConfiguration(driver.GetConfiguration());
  }
  PlannerInput input = BuildPlannerInput();
  is_plan_delayed_ = CanDelayPlan(input);
  if (is_plan_delayed_) return;
  const bool has_input_changed = input != planned_input_;
  if (has_input_changed) {
    planned_input_ = input;
    plan_seed_ = environment_.GetRandom();
  }
  AddReportedSizes(input);
  const bool has_large_slot = input.HasLargeSlot();
  const bool are_sizes_outdated =
      (has_large_slot || has_plan_used_sizes_) &&
      (!plan_time_ || (pending_slot_counts_.empty() && now - *plan_time_ >= kReplanInterval));
  if (!has_input_changed && !are_sizes_outdated) return;
  has_plan_used_sizes_ = has_large_slot;
  plan_time_ = MayPlanBeOutdated() ? std::nullopt : std::optional(now);
  // Free memory changes too often to be a reason for a new plan.
  for (PlannerNode& node : input.nodes) {
    const RegisteredNode& registered = registry_.GetNode(node.member.incarnation);
    node.is_overcommitted = registered.last_report.memory.is_overcommitted;
    node.is_full = registered.last_report.memory.is_full;
    node.slot_sizes = registered.last_report.memory.slot_sizes;
    node.unassigned_bytes = registered.last_report.memory.unassigned_bytes;
    node.is_full_chunk_source = node.IsEligible() && IsFullChunkSource(drivers_, registered);
  }
  std::vector<std::vector<Member>> groups;
  groups.reserve(drivers_.size());
  for (const GroupDriver& driver : drivers_) {
    groups.push_back(ListMembers(driver.GetTargetMembers()));
    is_layout_outdated_[groups.size() - 1] =
        zones_.BuildLayout(groups.back()) != driver.GetTargetMembers().zones;
  }
  const SlotPlan inherited = PlanInheritedSlots(groups);
  plan_ = PlanSlotChanges(input, groups, plan_seed_);
  for (GroupIndex group = 0; group < plan_.size(); ++group) {
    plan_[group].insert(plan_[group].begin(), inherited[group].begin(), inherited[group].end());
  }
  pending_slot_counts_.clear();
  next_join_plan_time_ = now;
  for (const std::vector<SlotChange>& changes : plan_) {
    next_join_plan_time_ += std::ssize(changes) * kJoinDelayPerMove;
    for (const SlotChange& change : changes) {
      if (change.added) ++pending_slot_counts_[change.added->incarnation];
    }
  }
}

bool ChangeScheduler::HasPendingSlots(IncarnationId incarnation) const {
  return is_plan_delayed_ || pending_slot_counts_.contains(incarnation);
}

bool ChangeScheduler::MayPlanBeOutdated() const {
  const auto may_report = std::not_fn(std::bind_front(&NodeRegistry::HasFailed, &registry_));
  const auto awaits_report = [&](const RegisteredNode& node) {
    return !node.HasReported() && may_report(node.GetIncarnation());
  };
  const auto awaits_promises = [&](const GroupDriver& driver) {
    const MemberSet& members = driver.GetConfiguration().current;
    return !driver.IsPromised() && CountMembers(members, may_report) >= members.quorum_size;
  };
  return absl::c_any_of(registry_.GetNodes(), awaits_report) ||
         absl::c_any_of(drivers_, awaits_promises);
}

ChangeScheduler::NodeCounts ChangeScheduler::ComputeRebalanceQuotas() const {
  if (pending_slot_counts_.empty() || MayPlanBeOutdated()) return {};
  NodeCounts final_slot_counts = pending_slot_counts_;
  // A node that returns still has the chunks of its former groups, which leave no room for others.
  NodeCounts free_slot_counts = pending_slot_counts_;
  NodeCounts quotas;
  for (const GroupDriver& driver : drivers_) {
    for (const Member& source : driver.GetConfiguration().chunk_sources) {
      --free_slot_counts[source.incarnation];
    }
    const std::vector<Slot>& slots = driver.GetTargetMembers().slots;
    for (const Slot& slot : slots) ++final_slot_counts[slot.member.incarnation];
    if (registry_.IsGroupChanging(driver.GetConfiguration())) {
      const auto receiver = absl::c_max_element(slots, [](const Slot& left, const Slot& right) {
        return left.join_epoch < right.join_epoch;
      });
      --quotas[receiver->member.incarnation];
    }
  }
  for (const auto& [incarnation, slot_count] : final_slot_counts) {
    const auto limit = static_cast<int>(std::ceil(slot_count * options_.rebalance_slot_fraction));
    int& quota = quotas[incarnation];
    const TimePoint start_time = std::min(registry_.GetLastJoinTime() + options_.rebalance_delay,
                                          registry_.GetNode(incarnation).join_time +
                                              kMaxRebalanceDelayFactor * options_.rebalance_delay);
    quota = environment_.GetTime() < start_time
                ? 0
                : std::min(quota + limit, free_slot_counts[incarnation]);
  }
  return quotas;
}

ChangeScheduler::NodeCounts ChangeScheduler::ComputeDrainQuotas() const {
  NodeCounts quotas;
  size_t slot_count = 0;
  for (GroupIndex group = 0; group < drivers_.size(); ++group) {
    slot_count += drivers_[group].GetTargetMembers().slots.size();
    for (const SlotChange& change : plan_[group]) {
      if (change.reason == ChangeReason::kDrain) quotas[change.removed->incarnation] = 0;
    }
  }
  if (quotas.empty()) return quotas;
  const auto node_count = absl::c_count_if(
      registry_.GetNodes(), [](const RegisteredNode& node) { return node.IsReachable(); });
  const double fraction = std::max(options_.rebalance_slot_fraction,
                                   kUnlimitedDrainCount / static_cast<double>(quotas.size()));
  for (auto& [incarnation, quota] : quotas) {
    quota = static_cast<int>(std::ceil(fraction * static_cast<double>(slot_count) /
                                       std::max(1.0, static_cast<double>(node_count))));
  }
  for (const GroupDriver& driver : drivers_) {
    const std::vector<Member> members = ListMembers(driver.GetTargetMembers());
    std::vector<Member> holders = ListMembers(driver.GetConfiguration().current);
    absl::c_copy(driver.GetConfiguration().chunk_sources, std::back_inserter(holders));
    for (const Member& holder : holders) {
      const auto quota = quotas.find(holder.incarnation);
      if (quota != quotas.end() && !absl::c_linear_search(members, holder)) --quota->second;
    }
  }
  return quotas;
}

ChangeScheduler::NodeCounts ChangeScheduler::CountStateTransfers() const {
  NodeCounts counts;
  for (const GroupDriver& driver : drivers_) {
    if (!driver.IsChanging()) continue;
    for (const Slot& slot : driver.GetTargetMembers().slots) {
      counts[slot.member.incarnation] += slot.join_epoch == driver.GetConfiguration().epoch;
    }
  }
  return counts;
}

bool ChangeScheduler::IsRemovalOverdue(GroupIndex group) const {
  return environment_.GetTime() - last_proposal_time_ >= kStallTimeout &&
         absl::c_any_of(plan_[group], [&](const SlotChange& change) {
           return change.removed &&
                  registry_.GetNode(change.removed->incarnation).last_report.memory.is_stalled;
         });
}

std::optional<Proposal> ChangeScheduler::BuildProposal(GroupIndex group, NodeCounts& quotas,
                                                       NodeCounts& transfer_counts) const {
  const GroupDriver& driver = drivers_[group];
  const GroupConfiguration& configuration = driver.GetConfiguration();
  const bool is_idle = !registry_.IsGroupChanging(configuration);
  Proposal proposal{group, ListMembers(driver.GetTargetMembers())};
  // A node that has not reported in this term may have died long ago. It gets no slot, and while it
  // is a member, only failed members are replaced.
  const auto has_reported = [&](const Member& member) {
    return registry_.GetNode(member.incarnation).HasReported();
  };
  const bool have_all_reported = absl::c_all_of(proposal.members, has_reported);
  const auto awaits_replacement = [&](const Member& member) {
    return !IsReachable(member) && !registry_.NeedsReplacement(member.incarnation);
  };
  const auto admit_change = [&](const SlotChange& change) {
    if (driver.IsBound()) return false;
    if (change.added &&
        !(IsReachable(*change.added) &&
          registry_.GetNode(change.added->incarnation).report_state == ReportState::kWithMap))
      return false;
    if (change.reason == ChangeReason::kFailure) return true;
    if (!have_all_reported) return false;
    // With at most m new members, the old ones are a quorum during the state transfer.
    if (change.reason == ChangeReason::kGrowth || change.reason == ChangeReason::kReturn) {
      return !driver.IsChanging() && proposal.change_count < parameters_.parity_chunk_count &&
             absl::c_all_of(proposal.members,
                            std::bind_front(&ChangeScheduler::IsReachable, this)) &&
             (change.reason == ChangeReason::kGrowth ||
              transfer_counts[change.added->incarnation]++ < kMaxReturnCount);
    }
    if (proposal.change_count > 0) return false;
    // The limits below wait for releases of chunk sources, which may in turn wait for this change.
    if (change.added && !driver.IsChanging() && IsRemovalOverdue(group) &&
        transfer_counts[change.added->incarnation]++ == 0) {
      return true;
    }
    // A move would leave another position without its chunk, just before the replacements.
    if (change.reason == ChangeReason::kRebalance &&
        absl::c_any_of(proposal.members, awaits_replacement))
      return false;
    // Other changes move chunks, which a group does for one slot at a time.
    return is_idle &&
           !(change.added &&
             IsFullChunkSource(drivers_, registry_.GetNode(change.added->incarnation))) &&
           quotas[(change.reason == ChangeReason::kDrain ? change.removed : change.added)
                      ->incarnation]-- > 0;
  };
  for (const SlotChange& change : plan_[group]) {
    if (!admit_change(change)) break;
    ApplySlotChange(change, proposal.members);
    ++proposal.change_count;
    proposal.failure_count += change.reason == ChangeReason::kFailure;
  }
  // A new layout alone moves chunks too, and needs every member for that.
  const bool updates_layout =
      is_layout_outdated_[group] && plan_[group].empty() && is_idle && have_all_reported &&
      absl::c_all_of(proposal.members, std::bind_front(&ChangeScheduler::IsReachable, this));
  if (proposal.change_count == 0 && !driver.HasInheritedChange() && !updates_layout)
    return std::nullopt;
  proposal.zones =
      driver.IsBound() ? driver.GetTargetMembers().zones : zones_.BuildLayout(proposal.members);

  const auto count_reachable = [&](const std::vector<Member>& members) -> size_t {
    return absl::c_count_if(members, std::bind_front(&ChangeScheduler::IsReachable, this));
  };
  const MemberSet& current = configuration.current;
  // A change to which the term is bound completes without its dead members.
  const size_t omitted_count = absl::c_count_if(proposal.members, [&](const Member& member) {
    return driver.IsBound() && registry_.IsProvenDead(member.incarnation);
  });
  const bool can_complete = count_reachable(ListMembers(current)) >= GetIntersectionSize(current) &&
                            count_reachable(proposal.members) + omitted_count >=
                                ChooseQuorumSize(proposal.members.size(), parameters_);
  return can_complete ? std::optional(std::move(proposal)) : std::nullopt;
}

bool ChangeScheduler::CanPostpone(const Proposal& proposal) const {
  const GroupConfiguration& configuration = drivers_[proposal.group].GetConfiguration();
  const auto is_absent = [&](IncarnationId node) { return !registry_.GetNode(node).IsReachable(); };
  // A node that has inherited the chunks of the member repairs nothing.
  const auto needs_repair = [&](const SlotChange& change) {
    return change.reason == ChangeReason::kFailure && change.added &&
           registry_.FindChunkOwner(*change.removed) != change.added;
  };
  return proposal.failure_count > 0 && !configuration.next && configuration.chunk_sources.empty() &&
         CountMembers(configuration.current, is_absent) < parameters_.parity_chunk_count &&
         absl::c_all_of(std::span(plan_[proposal.group]).first(proposal.change_count),
                        needs_repair);
}

std::vector<Proposal> ChangeScheduler::TakeProposals() {
  capacity_.UpdateState(drivers_, plan_, environment_.GetTime());
  NodeCounts quotas = ComputeRebalanceQuotas();
  for (const auto& [incarnation, quota] : ComputeDrainQuotas()) quotas[incarnation] = quota;
  NodeCounts transfer_counts = CountStateTransfers();
  std::vector<Proposal> proposals;
  for (GroupIndex group = 0; group < drivers_.size(); ++group) {
    const GroupDriver& driver = drivers_[group];
    if (!driver.CanPropose() ||
        (plan_[group].empty() && !driver.HasInheritedChange() && !is_layout_outdated_[group]))
      continue;
    if (std::optional<Proposal> proposal = BuildProposal(group, quotas, transfer_counts)) {
      proposals.push_back(*std::move(proposal));
    }
  }
  absl::c_stable_sort(proposals, [](const Proposal& left, const Proposal& right) {
    return left.failure_count > right.failure_count;
  });
  const size_t limit = std::max(kMinProposalsPerTick, proposals.size() / kBacklogDivisor);
  pacer_.AddCredit(registry_, options_.tick_interval);
  const size_t node_count = std::max(registry_.GetNodes().size(), kNodeCountPerChangeLimit);
  size_t remaining_count =
      std::min(limit, options_.max_changes_per_tick * node_count / kNodeCountPerChangeLimit);
  for (Proposal& proposal : std::exchange(proposals, {})) {
    if (CanPostpone(proposal) && !pacer_.TryStartReplacement(slot_bytes_[proposal.group])) continue;
    proposals.push_back(std::move(proposal));
    if (--remaining_count == 0) break;
  }

  for (const Proposal& proposal : proposals) {
    last_proposal_time_ = environment_.GetTime();
    is_layout_outdated_[proposal.group] = proposal.zones != zones_.BuildLayout(proposal.members);
    std::vector<SlotChange>& changes = plan_[proposal.group];
    for (const SlotChange& change : std::span(changes).first(proposal.change_count)) {
      if (change.added && --pending_slot_counts_[change.added->incarnation] == 0) {
        pending_slot_counts_.erase(change.added->incarnation);
      }
    }
    changes.erase(changes.begin(), changes.begin() + proposal.change_count);
  }
  // A second plan corrects any imbalance that the completed one left.
  if (!proposals.empty() && pending_slot_counts_.empty()) InvalidatePlan();
  return proposals;
}

std::optional<MemberSet> ChangeScheduler::ChooseMembersForReset(GroupIndex group,
                                                                bool may_keep_absent) const {
  std::vector<Member> members = ListMembers(drivers_[group].GetTargetMembers());
  for (const SlotChange& change : plan_[group]) ApplySlotChange(change, members);
  MemberSet chosen;
  for (const Member& member : members) {
    if (IsReachable(member) && registry_.GetNode(member.incarnation).HasReported()) {
      chosen.slots.push_back({member});
    }
  }
  const size_t reachable_count = chosen.slots.size();
  const size_t min_slot_count = GetMinSlotCount(parameters_);
  if (may_keep_absent && reachable_count >= ChooseQuorumSize(min_slot_count, parameters_)) {
    for (const Member& member : members) {
      if (chosen.slots.size() < min_slot_count && FindSlot(chosen, member.incarnation) == nullptr)
        chosen.slots.push_back({member});
    }
  }
  if (chosen.slots.size() < min_slot_count) return std::nullopt;
  chosen.quorum_size = ChooseQuorumSize(chosen.slots.size(), parameters_);
  chosen.zones = zones_.BuildLayout(ListMembers(chosen));
  return chosen;
}

}  // namespace stripecache
