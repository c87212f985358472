#include "simulation/convergence.h"

#include <map>
#include <set>

#include "placement/configuration.h"
#include "placement/zone_limits.h"
#include "simulation/eviction_ledger.h"
#include "simulation/zone_dependence.h"

namespace stripecache {
namespace {

constexpr StatusCode kPending = StatusCode::kNotReady;

Status CheckController(SimulatedCluster& cluster) {
  for (const SimulatedController& controller : cluster.GetControllers()) {
    if (!controller.controller || !controller.controller->IsLeader()) continue;
    const ClusterStatus status = controller.controller->GetStatus();
    if (status.IsServing() && !status.IsRebalancing()) return {};
    return MakeError(kPending, "the controller has {} unavailable and {} changing groups",
                     status.unavailable_group_count, status.changing_group_count);
  }
  return {kPending, "no controller is the leader"};
}

Status CheckMembers(SimulatedCluster& cluster, const GroupConfiguration& configuration) {
  if (configuration.current.slots.empty()) return {kPending, "no node has a configuration"};
  if (configuration.next || !configuration.chunk_sources.empty()) {
    return {kPending, "a change is in progress"};
  }
  const GroupIndex group = configuration.group;
  std::set<uint64_t> digests;
  for (const Slot& slot : configuration.current.slots) {
    const SimulatedNode* node = cluster.FindNode(slot.member.incarnation);
    if (node == nullptr) return {kPending, "a member is dead"};
    const std::string address = FormatAddress(slot.member.address);
    if (!node->GetGroups().IsVoter(group) ||
        node->GetGroups().GetEpoch(group) != configuration.epoch) {
      return MakeError(kPending, "{} does not vote in the latest epoch", address);
    }
    const GroupSummary summary = node->GetStore().GetSummary(group);
    if (summary.tombstone_count > 0 || summary.unreferenced_chunk_count > 0) {
      return MakeError(kPending, "{} has {} tombstones and {} unreferenced chunks", address,
                       summary.tombstone_count, summary.unreferenced_chunk_count);
    }
    digests.insert(summary.record_digest);
  }
  return digests.size() == 1 ? Status() : Status(kPending, "the members have different records");
}

Status CheckChunks(SimulatedCluster& cluster, const GroupConfiguration& configuration) {
  const GroupIndex group = configuration.group;
  std::map<StripeId, std::set<int>> indexes;
  std::vector<KeyedRecord> records;
  for (const SimulatedNode& node : cluster.GetNodes()) {
    if (!node.node) continue;
    const std::string address = FormatAddress(node.member.address);
    GroupPage page = node.ReadGroup(group);
    if (FindSlot(configuration, node.member.incarnation) == nullptr) {
      if (page.chunks.empty() && page.records.empty()) continue;
      return MakeError(kPending, "{} is not a member, but has chunks or records", address);
    }
    records = std::move(page.records);
    for (const ChunkInfo& chunk : page.chunks) {
      if (!node.IsChunkIntact(group, chunk)) {
        return MakeError(kPending, "{} has a corrupt chunk of {}", address, chunk.key);
      }
      if (!indexes[chunk.id.stripe_id].insert(chunk.id.index).second) {
        return MakeError(kPending, "{} has a duplicate chunk of {}", address, chunk.key);
      }
    }
  }
  for (const auto& [key, record] : records) {
    const size_t expected_count =
        std::min<size_t>(record.stripe.GetChunkCount(), configuration.current.slots.size());
    if (const size_t count = indexes[record.stripe.id].size(); count != expected_count) {
      return MakeError(kPending, "{} has {} of {} chunks", key, count, expected_count);
    }
  }
  return {};
}

// Requires that every member runs.
Status CheckZones(SimulatedCluster& cluster, const GroupConfiguration& configuration) {
  const MemberSet& members = configuration.current;
  if (!members.zones.IsEnabled() || members.zones.chunk_limit == kMaxSlotCount) return {};
  std::map<std::string, size_t> slot_counts;
  bool has_full_member = false;
  for (const Slot& slot : members.slots) {
    const SimulatedNode& node = *cluster.FindNode(slot.member.incarnation);
    has_full_member |= IsNodeFull(node);
    if (++slot_counts[node.zone] > members.slots.size() - members.quorum_size)
      return MakeError(kPending, "no quorum remains without {}", node.zone);
  }
  // A move evicts nothing.
  if (has_full_member) return {};
  const std::set<std::string> keys = ListZoneDependentKeys(
      cluster, configuration.group,
      static_cast<int>(CountMaxChunks(members.zones, MakeSlotMask(members.slots.size()))));
  return keys.empty() ? Status() : MakeError(kPending, "{} depends on a zone", *keys.begin());
}

// The node with the most slots for its memory limits the capacity of the cache. Zones may differ.
Status CheckBalance(SimulatedCluster& cluster, const std::string& zone) {
  uint64_t total_bytes = 0;
  size_t total_count = 0;
  for (const SimulatedNode& node : cluster.GetNodes()) {
    if (!node.node || node.zone != zone) continue;
    total_bytes += node.node->GetContext().options.memory_bytes;
    total_count += node.GetGroups().GetHeldGroups().size();
  }
  for (const SimulatedNode& node : cluster.GetNodes()) {
    // A node with less memory still needs a slot in every group if no other node can take it.
    if (!node.node || node.zone != zone || node.memory_bytes) continue;
    const size_t count = node.GetGroups().GetHeldGroups().size();
    if (count >
        total_count * 5 / 4 * node.node->GetContext().options.memory_bytes / total_bytes + 2) {
      return MakeError(kPending, "{} has {} of {} slots", node.id, count, total_count);
    }
  }
  return {};
}

Status CheckConvergence(SimulatedCluster& cluster) {
  for (GroupIndex group = 0; group < cluster.GetOptions().parameters.group_count; ++group) {
    const GroupConfiguration configuration = cluster.GetLatestConfiguration(group);
    Status status = CheckMembers(cluster, configuration);
    if (status.IsOk()) status = CheckChunks(cluster, configuration);
    if (status.IsOk()) status = CheckZones(cluster, configuration);
    if (!status.IsOk()) {
      return MakeError(kPending, "{} in {}", status.GetMessage(),
                       FormatConfiguration(configuration));
    }
  }
  RETURN_IF_ERROR(CheckController(cluster));
  std::set<std::string> zones;
  for (const SimulatedNode& node : cluster.GetNodes()) zones.insert(node.zone);
  for (const std::string& zone : zones) RETURN_IF_ERROR(CheckBalance(cluster, zone));
  return {};
}

// The values of a group, and the chunks that its members hold of each.
struct StripeHolders {
  std::string key;
  Stripe stripe;
  std::set<int> indexes;
  std::set<const SimulatedNode*> members;
};
struct GroupContents {
  std::vector<const SimulatedNode*> members;
  std::map<StripeId, StripeHolders> stripes;

  bool LacksChunk(const StripeHolders& holders) const {
    return holders.indexes.size() <
           std::min<size_t>(holders.stripe.GetChunkCount(), members.size());
  }
};

Result<GroupContents> ReadGroupContents(SimulatedCluster& cluster, GroupIndex group) {
  const GroupConfiguration configuration = cluster.GetLatestConfiguration(group);
  GroupContents contents;
  for (const Slot& slot : configuration.current.slots) {
    const SimulatedNode* node = cluster.FindNode(slot.member.incarnation);
    if (configuration.next || node == nullptr || !node->GetGroups().IsVoter(group)) {
      return MakeError(kPending, "the members of group {} are not settled", group);
    }
    contents.members.push_back(node);
    const GroupPage page = node->ReadGroup(group);
    for (const auto& [key, record] : page.records) {
      if (record.IsValue())
        contents.stripes.try_emplace(record.stripe.id, StripeHolders{key, record.stripe});
    }
    for (const ChunkInfo& chunk : page.chunks) {
      const auto entry = contents.stripes.find(chunk.id.stripe_id);
      if (entry == contents.stripes.end() || !entry->second.indexes.insert(chunk.id.index).second) {
        return MakeError(kPending, "{} has an unneeded chunk of {}", node->id, chunk.key);
      }
      entry->second.members.insert(node);
    }
  }
  return contents;
}

Status CheckNodeExhaustion(const SimulatedNode& node, const std::vector<GroupContents>& groups,
                           uint64_t chunk_bytes) {
  const MemoryBudget& budget = node.GetStore().GetBudget();
  const uint64_t free_bytes = node.GetGroups().GetCapacityState().are_slots_permanent
                                  ? budget.GetFreeBytes()
                                  : budget.GetSpareBytes();
  if (free_bytes >= chunk_bytes)
    return MakeError(kPending, "{} has {} free bytes", node.id, free_bytes);
  uint64_t unneeded_bytes = 0;
  for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
    if (node.GetGroups().IsVoter(group)) continue;
    for (const ChunkInfo& chunk : node.ReadGroup(group).chunks) {
      const auto entry = groups[group].stripes.find(chunk.id.stripe_id);
      if (entry == groups[group].stripes.end() || entry->second.indexes.contains(chunk.id.index)) {
        unneeded_bytes += chunk.size_bytes;
      }
    }
  }
  if (free_bytes + unneeded_bytes < chunk_bytes) return {};
  return MakeError(kPending, "{} has {} unneeded bytes as a chunk source", node.id, unneeded_bytes);
}

}  // namespace

Status CheckMemoryExhaustion(SimulatedCluster& cluster) {
  std::vector<GroupContents> groups;
  uint64_t max_chunk_bytes = 0;
  for (GroupIndex group = 0; group < cluster.GetOptions().parameters.group_count; ++group) {
    ASSIGN_OR_RETURN(groups.emplace_back(), ReadGroupContents(cluster, group));
    for (const auto& [stripe_id, holders] : groups.back().stripes) {
      if (groups.back().LacksChunk(holders)) {
        max_chunk_bytes = std::max<uint64_t>(max_chunk_bytes, holders.stripe.GetChunkSize());
      }
    }
  }
  if (max_chunk_bytes == 0) return {kPending, "the members lack no chunk"};
  for (const GroupContents& contents : groups) {
    for (const auto& [stripe_id, holders] : contents.stripes) {
      if (!contents.LacksChunk(holders)) continue;
      bool has_permanent_receiver = false;
      for (const SimulatedNode* node : contents.members) {
        if (holders.members.contains(node)) continue;
        RETURN_IF_ERROR(CheckNodeExhaustion(*node, groups, max_chunk_bytes));
        const CapacityState& capacity = node->GetGroups().GetCapacityState();
        if (capacity.are_slots_permanent && capacity.has_shrunk) {
          return MakeError(kPending, "{} may evict for a chunk of {}", node->id, holders.key);
        }
        has_permanent_receiver |= capacity.are_slots_permanent;
      }
      if (!has_permanent_receiver) {
        return MakeError(kPending, "a chunk of {} waits for a planned change", holders.key);
      }
    }
  }
  return {};
}

Status WaitForConvergence(SimulatedCluster& cluster, Duration timeout) {
  Duration elapsed_time{0};
  while (true) {
    const Status status = CheckConvergence(cluster);
    if (status.IsOk()) return {};
    if (elapsed_time >= timeout) {
      return MakeError(kPending, "no convergence: {}", status.GetMessage());
    }
    const Duration step = 200ms + elapsed_time / 8;
    cluster.GetNetwork().RunFor(step);
    elapsed_time += step;
  }
}

}  // namespace stripecache
