#include "simulation/slot_snapshot.h"

#include "placement/configuration.h"

namespace stripecache {
namespace {

// The documented conditions of a move by size.
constexpr double kMinDonorUtilization = 7.0 / 8;
constexpr double kMinUtilizationGain = 1.0 / 4;
constexpr double kMinSlotFraction = 1.0 / 8;

bool IsSlotLarge(GroupIndex group, const SlotSnapshot& sizes) {
  return std::ranges::any_of(sizes.capacity_bytes, [&](const auto& entry) {
    return sizes.slot_bytes[group] >= kMinSlotFraction * entry.second;
  });
}

double ComputeUtilization(IncarnationId node, const SlotSnapshot& assignment,
                          const SlotSnapshot& sizes) {
  double assigned_bytes = 0;
  for (const GroupConfiguration& configuration : assignment.configurations) {
    if (FindSlot(configuration.current, node) != nullptr)
      assigned_bytes += sizes.slot_bytes[configuration.group];
  }
  return assigned_bytes / sizes.capacity_bytes.at(node);
}

}  // namespace

SlotSnapshot TakeSlotSnapshot(SimulatedCluster& cluster) {
  SlotSnapshot snapshot;
  for (GroupIndex group = 0; group < cluster.GetOptions().parameters.group_count; ++group) {
    snapshot.configurations.push_back(cluster.GetLatestConfiguration(group));
  }
  snapshot.slot_bytes.resize(snapshot.configurations.size());
  for (const SimulatedNode& node : cluster.GetNodes()) {
    if (!node.node) continue;
    snapshot.capacity_bytes[node.member.incarnation] =
        static_cast<double>(node.GetStore().GetBudget().GetPermanentCapacity());
    for (const GroupConfiguration& configuration : snapshot.configurations) {
      if (!node.GetGroups().IsVoter(configuration.group)) continue;
      const ObjectTotals objects = node.GetStore().GetSummary(configuration.group).objects;
      const uint64_t size_bytes = objects.coded_bytes / configuration.current.slots.size() +
                                  objects.object_count * kObjectOverheadBytes;
      snapshot.slot_bytes[configuration.group] = static_cast<double>(size_bytes);
    }
  }
  return snapshot;
}

SlotMoveRecorder::SlotMoveRecorder(SimulatedCluster& cluster, SimulatedProcess& process)
    : cluster_(cluster), process_(process), before_(TakeSlotSnapshot(cluster)) {
  PollConfigurations();
}

void SlotMoveRecorder::PollConfigurations() {
  for (GroupIndex group = 0; group < before_.configurations.size(); ++group) {
    const GroupConfiguration latest = cluster_.GetLatestConfiguration(group);
    if (!change_snapshots_.contains(group) &&
        ListMembers(latest.next.value_or(latest.current)) !=
            ListMembers(before_.configurations[group].current)) {
      change_snapshots_[group] = TakeSlotSnapshot(cluster_);
    }
  }
  timer_ = process_.StartTimer(100ms, [this] { PollConfigurations(); });
}

std::vector<GroupIndex> SlotMoveRecorder::FindUnjustifiedMoves() const {
  const SlotSnapshot after = TakeSlotSnapshot(cluster_);
  const auto is_justified = [&](GroupIndex group, const Slot& old_slot, const Slot& new_slot) {
    const IncarnationId donor = old_slot.member.incarnation;
    const IncarnationId receiver = new_slot.member.incarnation;
    const auto relieves_donor = [&](const SlotSnapshot& sizes) {
      return IsSlotLarge(group, sizes) && sizes.capacity_bytes.contains(donor) &&
             sizes.capacity_bytes.contains(receiver) &&
             ComputeUtilization(donor, before_, sizes) >
                 std::max(kMinDonorUtilization,
                          ComputeUtilization(receiver, after, sizes) + kMinUtilizationGain);
    };
    return old_slot.member == new_slot.member || relieves_donor(before_) || relieves_donor(after) ||
           (change_snapshots_.contains(group) && relieves_donor(change_snapshots_.at(group)));
  };
  std::vector<GroupIndex> groups;
  for (GroupIndex group = 0; group < before_.configurations.size(); ++group) {
    if (!std::ranges::equal(before_.configurations[group].current.slots,
                            after.configurations[group].current.slots,
                            std::bind_front(is_justified, group))) {
      groups.push_back(group);
    }
  }
  return groups;
}

}  // namespace stripecache
