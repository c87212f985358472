#include "protocol/maintenance_messages.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

namespace stripecache {

bool RestoreTask::IsCopy() const {
  return std::ranges::count(holders, index, &ChunkHolder::index) > 0;
}

bool RestoreTask::MayHaveOriginal(const Address& node) const {
  const auto holder = std::ranges::find(holders, node, &ChunkHolder::address);
  return holder == holders.end() ? !IsCopy() : holder->index == index;
}

void RedundancySummary::Add(const RedundancySummary& other) {
  degraded_object_count += other.degraded_object_count;
  if (other.min_redundancy && (!min_redundancy || other.min_redundancy < min_redundancy)) {
    min_redundancy = other.min_redundancy;
  }
  repair_backlog_bytes += other.repair_backlog_bytes;
  move_backlog_bytes += other.move_backlog_bytes;
  unsurveyed_group_count += other.unsurveyed_group_count;
  lost_object_count += other.lost_object_count;
  lost_logical_bytes += other.lost_logical_bytes;
  lost_coded_bytes += other.lost_coded_bytes;
  zone_dependent_object_count += other.zone_dependent_object_count;
}

Status RedundancySummary::ValidateChunkLoss() const {
  if (min_redundancy.value_or(1) < 1) {
    return {StatusCode::kUnavailable, "some objects cannot lose another chunk"};
  }
  if (lost_object_count > 0) {
    return {StatusCode::kUnavailable,
            "some objects need dead nodes and this one; run `declare-dead` if those are gone"};
  }
  if (unsurveyed_group_count > 0) {
    return MakeError(StatusCode::kUnavailable, "the redundancy of {} groups is unknown",
                     unsurveyed_group_count);
  }
  return {};
}

MemberList GetCoordinatorOrder(const GroupConfiguration& configuration) {
  std::vector<Slot> slots = configuration.current.slots;
  if (slots.empty()) return {};
  // The rotation spreads the groups over the nodes. The newest members come last, because they may
  // still lack the group's state.
  std::rotate(slots.begin(), slots.begin() + static_cast<int>(configuration.group % slots.size()),
              slots.end());
  Epoch newest;
  for (const Slot& slot : slots) newest = std::max(newest, slot.join_epoch);
  std::stable_partition(slots.begin(), slots.end(),
                        [&](const Slot& slot) { return slot.join_epoch != newest; });
  MemberList order;
  for (const Slot& slot : slots) order.push_back(slot.member);
  return order;
}

MemberList GetChunkHolders(const GroupConfiguration& configuration) {
  MemberList holders = GetVoters(configuration);
  for (const Member& source : configuration.chunk_sources) {
    if (std::find(holders.begin(), holders.end(), source) == holders.end()) {
      holders.push_back(source);
    }
  }
  return holders;
}

std::vector<std::pair<Address, GetRedundancyRequest>> PlanRedundancyRequests(
    const ClusterMap& map, std::span<const IncarnationId> reachable) {
  const absl::flat_hash_set<IncarnationId> reachable_set(reachable.begin(), reachable.end());
  const auto is_reachable = [&](const Member& member) {
    return reachable_set.contains(member.incarnation);
  };
  std::map<Address, GetRedundancyRequest> requests;
  for (const GroupConfiguration& configuration : map.groups) {
    const MemberList order = GetCoordinatorOrder(configuration);
    const auto* const surveyor = std::find_if(order.begin(), order.end(), is_reachable);
    if (surveyor == order.end()) continue;
    GroupReachability reachability{configuration.group, configuration.epoch};
    for (const Member& holder : GetChunkHolders(configuration)) {
      if (!is_reachable(holder)) reachability.unreachable.push_back(holder.incarnation);
    }
    requests[surveyor->address].groups.push_back(std::move(reachability));
  }
  return {requests.begin(), requests.end()};
}

}  // namespace stripecache
