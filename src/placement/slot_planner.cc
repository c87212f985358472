#include "placement/slot_planner.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <random>
#include <tuple>

#include "placement/rack_limit.h"

namespace stripecache {
namespace {

// A node inherits at most this multiple of its proportional share of the failed nodes' slots.
// Without a limit an empty node would get them all, and would rebuild every chunk by itself.
constexpr double kMaxRebuildShareFactor = 4;
// The slowest node sets the time to full redundancy, which is minutes after the loss of a rack. So
// the factor falls, down to the minimum, where it would exceed this fraction of a node's slots.
constexpr double kMaxRebuildSlotFraction = 1.0 / 8;
constexpr double kMinRebuildShareFactor = 1.5;
// A slot is large from this fraction of the smallest node's capacity on.
constexpr double kLargeSlotFraction = 1.0 / 8;
// A node is overloaded if its slots need more than this fraction of its capacity.
constexpr double kMaxUtilization = 7.0 / 8;
// It gives a large slot only to a node whose utilization stays this far below its own.
constexpr double kMinUtilizationGain = 1.0 / 4;
// A move compares this many slots of its donor, and more only to find a suitable one.
constexpr size_t kScanWindowSlotCount = 128;
// The controller answers nothing while it plans, so a large plan continues with a smaller window.
constexpr size_t kMaxWideScanSlotCount = 500'000;
constexpr size_t kNarrowWindowSlotCount = 16;

using NodeIndex = size_t;

double GetMinLargeSlotBytes(const PlannerInput& input) {
  double capacity_bytes = std::numeric_limits<double>::infinity();
  for (const PlannerNode& node : input.nodes) {
    if (node.IsEligible() && node.capacity_bytes > 0)
      capacity_bytes = std::min(capacity_bytes, static_cast<double>(node.capacity_bytes));
  }
  return kLargeSlotFraction * capacity_bytes;
}

class Planner {
 public:
  Planner(const PlannerInput& input, const std::vector<std::vector<Member>>& groups, uint64_t seed)
      : input_(input), random_(seed), groups_(groups.size()), plan_(groups.size()) {
    absl::flat_hash_map<std::string_view, size_t> rack_indexes;
    absl::flat_hash_map<std::string_view, size_t> zone_indexes;
    absl::flat_hash_map<IncarnationId, NodeIndex> node_indexes;
    const std::vector<size_t> rack_slot_limits = ChooseRackSlotLimits(input);
    for (const PlannerNode& node : input.nodes) {
      node_indexes[node.member.incarnation] = nodes_.size();
      if (node.IsEligible()) {
        eligible_nodes_.push_back(nodes_.size());
        total_weight_ += static_cast<double>(node.memory_bytes);
      }
      const auto [zone, is_new_zone] = zone_indexes.try_emplace(
          HasZoneLimit() ? std::string_view(node.zone) : "", zones_.size());
      if (is_new_zone) {
        const auto outage = input.down_zone_bytes.find(node.zone);
        zones_.push_back({outage == input.down_zone_bytes.end() ? 0 : outage->second});
      }
      nodes_.push_back({rack_indexes.try_emplace(node.rack, rack_indexes.size()).first->second,
                        zone->second, rack_slot_limits[nodes_.size()],
                        static_cast<double>(std::max<uint64_t>(node.memory_bytes, 1))});
    }
    rack_count_ = rack_indexes.size();
    for (GroupIndex group = 0; group < groups.size(); ++group) {
      for (const Member& member : groups[group]) {
        const NodeIndex node = node_indexes.at(member.incarnation);
        groups_[group].members.push_back(node);
        nodes_[node].movable_groups.push_back(group);
        ++nodes_[node].slot_count;
        ++zones_[nodes_[node].zone].slot_count;
        nodes_[node].assigned_bytes += GetSlotBytes(group);
        failed_slot_count_ += HasFailed(node) && !IsZoneDown(node);
      }
    }
    for (const NodeIndex node : eligible_nodes_) {
      for (const auto& [group, index] : input.nodes[node].former_slots) {
        const std::vector<NodeIndex>& members = groups_[group].members;
        groups_[group].former_members.push_back(
            {node, index < members.size() ? std::optional(members[index]) : std::nullopt});
      }
    }
  }

  SlotPlan ComputePlan(size_t* scanned_slot_count) && {
    for (GroupIndex group = 0; group < groups_.size(); ++group) {
      RemoveMembers(group, NodeDisposition::kFailed, ChangeReason::kFailure);
    }
    for (GroupIndex group = 0; group < groups_.size(); ++group) GrowGroup(group);
    ReturnFormerSlots();
    for (GroupIndex group = 0; group < groups_.size(); ++group) {
      RemoveMembers(group, NodeDisposition::kDraining, ChangeReason::kDrain);
      if (HasZoneLimit()) RestoreZoneLimit(group);
      RestoreRackLimit(group);
    }
    for (const NodeIndex node : eligible_nodes_) IndexLoad(node);
    std::vector<bool> is_rack_exhausted(rack_count_ * zones_.size());
    while (MoveOneSlot(is_rack_exhausted)) {
    }
    for (const NodeIndex node : eligible_nodes_) {
      if (input_.nodes[node].is_stalled) MoveSlotOfStalledNode(node);
      MoveSlotOfOverloadedNode(node);
    }
    for (std::vector<SlotChange>& changes : plan_) {
      std::ranges::stable_sort(changes, {}, &SlotChange::reason);
    }
    if (scanned_slot_count != nullptr) *scanned_slot_count = scanned_slot_count_;
    return std::move(plan_);
  }

 private:
  struct Node {
    size_t rack = 0;
    size_t zone = 0;
    size_t rack_slot_limit = 0;
    double weight = 0;
    size_t slot_count = 0;
    double assigned_bytes = 0;
    size_t rebuild_count = 0;  // Slots inherited from failed nodes in this plan.
    bool has_changes = false;  // Then its reported memory is outdated.
    // Those that it had before this plan, and still has, in ascending order.
    std::vector<GroupIndex> movable_groups;
  };

  // Without a zone limit, all nodes are in one.
  struct Zone {
    uint64_t down_bytes = 0;  // See PlannerInput::down_zone_bytes. 0 unless it is down.
    size_t slot_count = 0;
  };

  struct FormerMember {
    NodeIndex node = 0;
    std::optional<NodeIndex> successor;  // In its slot, unless N was lowered.
  };

  struct Group {
    std::vector<FormerMember> former_members;
    std::vector<NodeIndex> members;
    std::vector<NodeIndex> removed_members;
  };

  // In order of preference.
  enum class MoveKind : uint8_t { kToFormerMember, kToNewMember, kNone };

  // Of the search in one donor's movable_groups for one receiver.
  struct ScanState {
    size_t next_index = 0;
    MoveKind best_possible_kind = MoveKind::kToFormerMember;  // The result of the last full scan.
    bool rack_has_room = false;
  };

  bool IsMovable(NodeIndex node, GroupIndex group) const {
    return absl::c_binary_search(nodes_[node].movable_groups, group);
  }

  bool HasFailed(NodeIndex node) const {
    return input_.nodes[node].disposition == NodeDisposition::kFailed;
  }

  NodeDisposition GetDisposition(NodeIndex node, GroupIndex group) const {
    return absl::c_linear_search(input_.nodes[node].aborted_groups, group)
               ? NodeDisposition::kFailed
               : input_.nodes[node].disposition;
  }

  // The Sainte-Lague quotients. A move improves the balance if the receiver's load is below the
  // donor's.
  double GetReceiverLoad(NodeIndex node) const {
    return (static_cast<double>(nodes_[node].slot_count) + 0.5) / nodes_[node].weight;
  }
  double GetDonorLoad(NodeIndex node) const {
    return (static_cast<double>(nodes_[node].slot_count) - 0.5) / nodes_[node].weight;
  }

  double GetSlotBytes(GroupIndex group) const {
    return input_.slot_bytes.empty() ? 0 : static_cast<double>(input_.slot_bytes[group]);
  }
  bool IsSlotLarge(GroupIndex group) const { return GetSlotBytes(group) >= min_large_slot_bytes_; }

  // Returns the fraction of its capacity that the node's slots and `added_bytes` need.
  double GetUtilization(NodeIndex node, double added_bytes = 0) const {
    return (nodes_[node].assigned_bytes + added_bytes) /
           static_cast<double>(std::max<uint64_t>(input_.nodes[node].capacity_bytes, 1));
  }

  // Returns the utilization above kMaxUtilization with a slot of `group`, or 0 unless it is large.
  double PredictOverload(GroupIndex group, NodeIndex receiver) const {
    if (!IsSlotLarge(group)) return 0;
    return std::max(0.0, GetUtilization(receiver, GetSlotBytes(group)) - kMaxUtilization);
  }

  bool WouldRaiseOverload(GroupIndex group, NodeIndex donor, NodeIndex receiver) const {
    if (input_.nodes[donor].is_overcommitted) return false;
    const double overload = PredictOverload(group, receiver);
    return overload > 0 && overload > GetUtilization(donor) - kMaxUtilization;
  }

  size_t CountRackSlots(GroupIndex group, size_t rack) const {
    return absl::c_count_if(groups_[group].members, [&](NodeIndex node) {
      return nodes_[node].rack == rack && !HasFailed(node);
    });
  }

  bool HasZoneLimit() const { return input_.zone_policy.slot_limit > 0; }
  bool IsZoneDown(NodeIndex node) const { return zones_[nodes_[node].zone].down_bytes > 0; }

  // Unlike a rack, a zone counts its failed members, so that a replacement stays in the zone.
  size_t CountZoneSlots(GroupIndex group, size_t zone) const {
    return absl::c_count_if(groups_[group].members,
                            [&](NodeIndex node) { return nodes_[node].zone == zone; });
  }

  // Returns false if the zones allow `added` to replace `removed` in no group.
  bool MayZonesAllow(std::optional<NodeIndex> removed, NodeIndex added) const {
    if (!HasZoneLimit()) return true;
    const Zone& zone = zones_[nodes_[added].zone];
    if (zone.down_bytes > 0 &&
        static_cast<double>(nodes_[added].slot_count + 1) * static_cast<double>(zone.down_bytes) >
            static_cast<double>(zone.slot_count) * nodes_[added].weight) {
      return false;
    }
    return !removed || nodes_[*removed].zone == nodes_[added].zone || !IsZoneDown(*removed);
  }

  bool DoZonesAllow(GroupIndex group, std::optional<NodeIndex> removed, NodeIndex added) const {
    if (!HasZoneLimit()) return true;
    const size_t zone = nodes_[added].zone;
    return MayZonesAllow(removed, added) &&
           ((removed && nodes_[*removed].zone == zone) ||
            CountZoneSlots(group, zone) < input_.zone_policy.slot_limit);
  }

  // Whether the zone of `receiver` is at its limit in every group, and `donor` is in another.
  bool IsZoneFull(NodeIndex donor, NodeIndex receiver) const {
    const size_t zone = nodes_[receiver].zone;
    return nodes_[donor].zone != zone &&
           zones_[zone].slot_count >= input_.zone_policy.slot_limit * groups_.size();
  }

  bool CanJoinGroup(NodeIndex node, GroupIndex group) const {
    return !absl::c_linear_search(groups_[group].members, node) &&
           !absl::c_linear_search(groups_[group].removed_members, node);
  }

  // Returns the slots that the rack of `added` has in the group after it replaces `removed`.
  size_t PredictRackSlots(GroupIndex group, std::optional<NodeIndex> removed,
                          NodeIndex added) const {
    const size_t rack = nodes_[added].rack;
    const bool frees_rack_slot = removed && !HasFailed(*removed) && nodes_[*removed].rack == rack;
    return CountRackSlots(group, rack) + (frees_rack_slot ? 0 : 1);
  }

  bool IsFormerMember(NodeIndex node, GroupIndex group) const {
    return std::ranges::count(groups_[group].former_members, node, &FormerMember::node) > 0;
  }

  bool CanReplace(GroupIndex group, std::optional<NodeIndex> removed, NodeIndex added) const {
    return CanJoinGroup(added, group) && DoZonesAllow(group, removed, added) &&
           PredictRackSlots(group, removed, added) <= nodes_[added].rack_slot_limit;
  }

  // With `leaves_zone`, the receiver is in another zone than `removed`.
  std::optional<NodeIndex> ChooseReceiver(GroupIndex group, std::optional<NodeIndex> removed,
                                          bool leaves_zone = false) {
    absl::InlinedVector<uint8_t, kMaxSlotCount> zone_slot_counts(zones_.size());
    for (const NodeIndex node : groups_[group].members) ++zone_slot_counts[nodes_[node].zone];
    if (removed && !leaves_zone) zone_slot_counts[nodes_[*removed].zone] = 0;
    const auto has_zone_room = [&](NodeIndex node) {
      return !HasZoneLimit() ||
             (zone_slot_counts[nodes_[node].zone] < input_.zone_policy.slot_limit &&
              MayZonesAllow(removed, node));
    };
    // A new slot goes to any former member, but first to one whose own slot no longer exists.
    std::optional<NodeIndex> former;
    for (const auto& [node, successor] : groups_[group].former_members) {
      if (!has_zone_room(node) || !CanReplace(group, removed, node)) continue;
      if (successor == removed) return node;
      if (!removed) former = node;
    }
    if (former) return former;

    const bool is_rebuild = removed && HasFailed(*removed);
    const auto failed_count = static_cast<double>(failed_slot_count_);
    const double rebuild_limit_per_byte =
        std::clamp(
            kMaxRebuildSlotFraction * static_cast<double>(groups_.size() * input_.slot_count),
            kMinRebuildShareFactor * failed_count, kMaxRebuildShareFactor * failed_count) /
        total_weight_;
    std::optional<NodeIndex> best;
    std::tuple<size_t, bool, double, bool, double, bool, size_t, uint64_t> best_cost;
    for (const NodeIndex node : eligible_nodes_) {
      if (!has_zone_room(node)) continue;
      const bool is_saturated = is_rebuild && static_cast<double>(nodes_[node].rebuild_count) >=
                                                  rebuild_limit_per_byte * nodes_[node].weight;
      const bool rejects_chunks = is_rebuild && input_.nodes[node].is_full_chunk_source;
      const double overload = PredictOverload(group, node);
      const double load = GetReceiverLoad(node);
      // Most nodes lose even with the most favorable rack, which saves counting its slots.
      if (best && decltype(best_cost)(0, rejects_chunks, overload, is_saturated, load, false, 0,
                                      0) > best_cost) {
        continue;
      }
      const size_t rack_slots = PredictRackSlots(group, removed, node);
      const decltype(best_cost) cost(
          rack_slots - std::min(rack_slots, nodes_[node].rack_slot_limit), rejects_chunks, overload,
          is_saturated, load, input_.nodes[node].is_full, rack_slots, random_());
      if ((!best || cost < best_cost) && CanJoinGroup(node, group)) {
        best = node;
        best_cost = cost;
      }
    }
    return best;
  }

  void AddChange(GroupIndex group, ChangeReason reason, std::optional<NodeIndex> removed,
                 std::optional<NodeIndex> added) {
    SlotChange& change = plan_[group].emplace_back(SlotChange{reason});
    if (removed) {
      change.removed = input_.nodes[*removed].member;
      std::erase(groups_[group].members, *removed);
      groups_[group].removed_members.push_back(*removed);
      const auto [first, last] = absl::c_equal_range(nodes_[*removed].movable_groups, group);
      nodes_[*removed].movable_groups.erase(first, last);
      --nodes_[*removed].slot_count;
      --zones_[nodes_[*removed].zone].slot_count;
      nodes_[*removed].assigned_bytes -= GetSlotBytes(group);
      nodes_[*removed].has_changes = true;
    }
    if (added) {
      change.added = input_.nodes[*added].member;
      groups_[group].members.push_back(*added);
      ++nodes_[*added].slot_count;
      ++zones_[nodes_[*added].zone].slot_count;
      nodes_[*added].assigned_bytes += GetSlotBytes(group);
      nodes_[*added].has_changes = true;
      nodes_[*added].rebuild_count += reason == ChangeReason::kFailure;
    }
  }

  void RemoveMembers(GroupIndex group, NodeDisposition disposition, ChangeReason reason) {
    for (const NodeIndex node : std::vector(groups_[group].members)) {
      if (GetDisposition(node, group) != disposition) continue;
      const std::optional<NodeIndex> receiver = ChooseReceiver(group, node);
      if (receiver || (groups_[group].members.size() > input_.slot_count && !IsZoneDown(node))) {
        AddChange(group, reason, node, receiver);
      }
    }
  }

  void GrowGroup(GroupIndex group) {
    while (groups_[group].members.size() < std::max(input_.slot_count, input_.growth_slot_count)) {
      const std::optional<NodeIndex> receiver = ChooseReceiver(group, std::nullopt);
      if (!receiver) return;
      AddChange(group, ChangeReason::kGrowth, std::nullopt, receiver);
    }
  }

  // Each return must improve the balance, or the two nodes would exchange the slot forever. The
  // least loaded successors come first, while the former members still have fewer slots than they.
  void ReturnFormerSlots() {
    std::vector<std::tuple<double, GroupIndex, NodeIndex, NodeIndex>> candidates;
    std::vector<size_t> returned_counts(nodes_.size());
    for (GroupIndex group = 0; group < groups_.size(); ++group) {
      for (const auto& [node, successor] : groups_[group].former_members) {
        if (!successor) continue;
        const double relief =
            static_cast<double>(returned_counts[*successor]++) / nodes_[*successor].weight;
        candidates.emplace_back(GetDonorLoad(*successor) - relief, group, *successor, node);
      }
    }
    absl::c_sort(candidates);
    for (const auto& [donor_load, group, donor, receiver] : candidates) {
      if (GetReceiverLoad(receiver) < donor_load && IsMovable(donor, group) &&
          CanReplace(group, donor, receiver) && !WouldRaiseOverload(group, donor, receiver)) {
        AddChange(group, ChangeReason::kReturn, donor, receiver);
      }
    }
  }

  // Returns the members that may give up their slots, the most loaded first.
  std::vector<NodeIndex> ListDonors(GroupIndex group) const {
    std::vector<NodeIndex> donors = groups_[group].members;
    std::erase_if(donors, [&](NodeIndex node) {
      return !input_.nodes[node].IsEligible() || !IsMovable(node, group);
    });
    absl::c_stable_sort(donors, [&](NodeIndex left, NodeIndex right) {
      return GetDonorLoad(left) > GetDonorLoad(right);
    });
    return donors;
  }

  // Also lowers N to that of the zone policy, once no member is about to leave anyway.
  void RestoreZoneLimit(GroupIndex group) {
    const std::vector<NodeIndex>& members = groups_[group].members;
    const auto exceeds_limit = [&](NodeIndex node) {
      return CountZoneSlots(group, nodes_[node].zone) > input_.zone_policy.slot_limit;
    };
    const auto is_too_large = [&] { return members.size() > input_.slot_count; };
    if (!is_too_large() && absl::c_none_of(members, exceeds_limit)) return;
    for (const NodeIndex donor : ListDonors(group)) {
      if (!exceeds_limit(donor)) continue;
      if (is_too_large()) {
        AddChange(group, ChangeReason::kDrain, donor, std::nullopt);
      } else if (const auto receiver = ChooseReceiver(group, donor, /*leaves_zone=*/true)) {
        AddChange(group, ChangeReason::kRebalance, donor, receiver);
      }
    }
    const std::vector<NodeIndex> donors = ListDonors(group);
    if (is_too_large() && donors.size() == members.size())
      AddChange(group, ChangeReason::kDrain, donors.front(), std::nullopt);
  }

  void RestoreRackLimit(GroupIndex group) {
    const auto exceeds_limit = [&](NodeIndex node) {
      return CountRackSlots(group, nodes_[node].rack) > nodes_[node].rack_slot_limit;
    };
    if (absl::c_none_of(groups_[group].members, exceeds_limit)) return;
    for (const NodeIndex donor : ListDonors(group)) {
      if (!exceeds_limit(donor)) continue;
      const std::optional<NodeIndex> receiver = ChooseReceiver(group, donor);
      if (receiver && CanReplace(group, donor, *receiver)) {
        AddChange(group, ChangeReason::kRebalance, donor, receiver);
      }
    }
  }

  void IndexLoad(NodeIndex node) {
    receivers_.emplace(GetReceiverLoad(node), node);
    donors_.emplace(GetDonorLoad(node), node);
  }

  void MoveSlot(GroupIndex group, NodeIndex donor, NodeIndex receiver) {
    for (const NodeIndex node : {donor, receiver}) {
      receivers_.erase({GetReceiverLoad(node), node});
      donors_.erase({GetDonorLoad(node), node});
    }
    AddChange(group,
              IsFormerMember(receiver, group) ? ChangeReason::kReturn : ChangeReason::kRebalance,
              donor, receiver);
    for (const NodeIndex node : {donor, receiver}) IndexLoad(node);
  }

  // Returns a group in which `receiver` can replace `donor`: one whose chunks it has, or else the
  // one with the fewest changes, because the changes of one group run in sequence. Sets
  // `rack_has_room` if the zone and rack limits allow any group.
  std::optional<GroupIndex> ChooseGroup(NodeIndex donor, NodeIndex receiver, bool& rack_has_room) {
    if (IsZoneFull(donor, receiver) || !MayZonesAllow(donor, receiver)) return std::nullopt;
    ScanState initial_state;
    initial_state.next_index = scanned_slot_count_ < kMaxWideScanSlotCount ? 0 : random_();
    if (input_.nodes[receiver].former_slots.empty())
      initial_state.best_possible_kind = MoveKind::kToNewMember;
    ScanState& state = nodes_[donor].movable_groups.size() > kScanWindowSlotCount
                           ? GetScanState(donor, receiver)
                           : initial_state;
    const std::optional<GroupIndex> group = ScanGroups(donor, receiver, state);
    rack_has_room |= state.rack_has_room;
    return group;
  }

  ScanState& GetScanState(NodeIndex donor, NodeIndex receiver) {
    const auto [entry, is_new] = scan_states_.try_emplace(std::pair(donor, receiver));
    if (is_new) {
      entry->second.next_index = random_();
      if (input_.nodes[receiver].former_slots.empty())
        entry->second.best_possible_kind = MoveKind::kToNewMember;
    }
    return entry->second;
  }

  // A move that only becomes possible after a full scan has found none is left to the next plan.
  std::optional<GroupIndex> ScanGroups(NodeIndex donor, NodeIndex receiver, ScanState& state) {
    if (state.best_possible_kind == MoveKind::kNone) return std::nullopt;
    const std::vector<GroupIndex>& groups = nodes_[donor].movable_groups;
    std::optional<GroupIndex> best;
    std::tuple<MoveKind, size_t, size_t, uint64_t> best_cost(MoveKind::kNone, 0, 0, 0);
    state.rack_has_room = false;
    const size_t window_slot_count =
        scanned_slot_count_ < kMaxWideScanSlotCount ? kScanWindowSlotCount : kNarrowWindowSlotCount;
    for (size_t count = 0; count < groups.size(); ++count, ++scanned_slot_count_) {
      if (count >= window_slot_count && std::get<MoveKind>(best_cost) <= state.best_possible_kind) {
        return best;
      }
      state.next_index %= groups.size();
      const GroupIndex group = groups[state.next_index++];
      const size_t rack_slots = PredictRackSlots(group, donor, receiver);
      if (rack_slots > nodes_[receiver].rack_slot_limit || !DoZonesAllow(group, donor, receiver))
        continue;
      state.rack_has_room = true;
      if (WouldRaiseOverload(group, donor, receiver)) continue;
      const MoveKind kind =
          IsFormerMember(receiver, group) ? MoveKind::kToFormerMember : MoveKind::kToNewMember;
      const decltype(best_cost) cost(kind, plan_[group].size(), rack_slots, random_());
      if (cost < best_cost && CanJoinGroup(receiver, group)) {
        best = group;
        best_cost = cost;
      }
    }
    state.best_possible_kind = std::get<MoveKind>(best_cost);
    return best;
  }

  // Moves a slot from the most loaded node possible to the least loaded one possible. A rack is
  // exhausted once its limit alone prevents a move, which then holds for its nodes in one zone.
  bool MoveOneSlot(std::vector<bool>& is_rack_exhausted) {
    for (const auto& [receiver_load, receiver] : receivers_) {
      const size_t rack = nodes_[receiver].zone * rack_count_ + nodes_[receiver].rack;
      if (is_rack_exhausted[rack]) continue;
      bool rack_has_room = false;
      for (const auto& [donor_load, donor] : donors_) {
        if (donor_load <= receiver_load) break;
        if (const std::optional<GroupIndex> group = ChooseGroup(donor, receiver, rack_has_room)) {
          MoveSlot(*group, donor, receiver);
          return true;
        }
      }
      if (!rack_has_room) is_rack_exhausted[rack] = true;
    }
    return false;
  }

  bool CanReceiveBytes(NodeIndex node, uint64_t size_bytes) const {
    return !nodes_[node].has_changes && size_bytes <= input_.nodes[node].unassigned_bytes;
  }

  // Sizes are estimates, so a slot that overloads `donor` also stalls a receiver that is as full.
  bool WouldMoveStall(GroupIndex group, NodeIndex donor, NodeIndex receiver) const {
    constexpr double kCapacityTolerance = 1.0 / 64;
    const double overload = PredictOverload(group, receiver);
    return overload > 0 && overload + kCapacityTolerance > GetUtilization(donor) - kMaxUtilization;
  }

  // Groups differ in size. The largest slot that fits elsewhere moves, unless MoveOneSlot would
  // undo that.
  void MoveSlotOfStalledNode(NodeIndex donor) {
    if (nodes_[donor].has_changes) return;
    std::vector<SlotSize> slots = input_.nodes[donor].slot_sizes;
    std::ranges::stable_sort(slots, std::greater(), &SlotSize::size_bytes);
    for (const auto& [group, size_bytes] : slots) {
      if (size_bytes == 0 || !IsMovable(donor, group)) continue;
      for (const auto& [load, receiver] : receivers_) {
        if (load > GetDonorLoad(donor)) break;
        if (WouldMoveStall(group, donor, receiver)) continue;
        if (CanReceiveBytes(receiver, size_bytes) && CanReplace(group, donor, receiver)) {
          return MoveSlot(group, donor, receiver);
        }
      }
    }
  }

  // Chooses the move that leaves the lowest utilization on the fuller of the two nodes. It may
  // unbalance the slot counts, because WouldRaiseOverload keeps later plans from undoing it.
  void MoveSlotOfOverloadedNode(NodeIndex donor) {
    // An overcommitted node evicts as soon as it has no planned move, so no later plan can help it.
    const bool is_overcommitted = input_.nodes[donor].is_overcommitted;
    if (nodes_[donor].has_changes && !is_overcommitted) return;
    if (GetUtilization(donor) <= kMaxUtilization) return;
    std::optional<std::tuple<double, double, GroupIndex, NodeIndex>> best;
    for (const GroupIndex group : nodes_[donor].movable_groups) {
      if (!IsSlotLarge(group)) continue;
      for (const NodeIndex receiver : eligible_nodes_) {
        // MoveOneSlot could return the slot from an overcommitted receiver.
        if (is_overcommitted && input_.nodes[receiver].is_overcommitted) continue;
        const double utilization = GetUtilization(receiver, GetSlotBytes(group));
        const std::tuple move(std::max(utilization, GetUtilization(donor, -GetSlotBytes(group))),
                              utilization, group, receiver);
        const double gain = GetUtilization(donor) - utilization;
        const bool fits = CanReceiveBytes(receiver, input_.slot_bytes[group]);
        // The fullest node determines the evictions after an overcommit, even if no slot fits.
        const bool is_useful = is_overcommitted ? gain > (fits ? 0 : kMinUtilizationGain / 4)
                                                : fits && gain >= kMinUtilizationGain;
        if (is_useful && (!best || move < *best) && CanReplace(group, donor, receiver)) {
          best = move;
        }
      }
    }
    if (!best) return;
    MoveSlot(std::get<2>(*best), donor, std::get<3>(*best));
    if (is_overcommitted) MoveSlotOfOverloadedNode(donor);
  }

  const PlannerInput& input_;
  const double min_large_slot_bytes_ = GetMinLargeSlotBytes(input_);
  std::minstd_rand random_;
  std::vector<Node> nodes_;  // Parallel to input_.nodes.
  std::vector<NodeIndex> eligible_nodes_;
  std::vector<Zone> zones_;
  std::vector<Group> groups_;
  SlotPlan plan_;
  size_t rack_count_ = 0;
  size_t failed_slot_count_ = 0;
  size_t scanned_slot_count_ = 0;
  double total_weight_ = 0;
  absl::flat_hash_map<std::pair<NodeIndex, NodeIndex>, ScanState> scan_states_;
  absl::btree_set<std::pair<double, NodeIndex>> receivers_;
  absl::btree_set<std::pair<double, NodeIndex>, std::greater<>> donors_;
};

}  // namespace

bool PlannerInput::HasLargeSlot() const {
  return !slot_bytes.empty() &&
         static_cast<double>(std::ranges::max(slot_bytes)) >= GetMinLargeSlotBytes(*this);
}

void PlannerInput::SetZonePolicy(const ZonePolicy& policy) {
  zone_policy = policy;
  if (policy.slot_limit > 0) growth_slot_count = slot_count = policy.slot_count;
}

SlotPlan PlanSlotChanges(const PlannerInput& input, const std::vector<std::vector<Member>>& groups,
                         uint64_t seed, size_t* scanned_slot_count) {
  return Planner(input, groups, seed).ComputePlan(scanned_slot_count);
}

void ApplySlotChange(const SlotChange& change, std::vector<Member>& members) {
  if (!change.removed) {
    members.push_back(*change.added);
    return;
  }
  const auto slot = absl::c_find_if(members, [&](const Member& member) {
    return member.incarnation == change.removed->incarnation;
  });
  CHECK(slot != members.end(), "{} is not a member", FormatAddress(change.removed->address));
  if (change.added) {
    *slot = *change.added;
  } else {
    *slot = members.back();
    members.pop_back();
  }
}

std::vector<std::vector<Member>> PlanNewGroups(const PlannerInput& input, size_t group_count,
                                               uint64_t seed) {
  std::vector<std::vector<Member>> groups(group_count);
  // The first pass fills the slots, and the second corrects the balance.
  for (int pass = 0; pass < 2; ++pass) {
    const SlotPlan plan = PlanSlotChanges(input, groups, seed);
    for (GroupIndex group = 0; group < group_count; ++group) {
      for (const SlotChange& change : plan[group]) ApplySlotChange(change, groups[group]);
    }
  }
  return groups;
}

}  // namespace stripecache
