#include "simulation/convergence.h"

#include <map>
#include <set>

#include "placement/configuration.h"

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

// The node with the most slots for its memory limits the capacity of the cache.
Status CheckBalance(SimulatedCluster& cluster) {
  uint64_t total_bytes = 0;
  size_t total_count = 0;
  for (const SimulatedNode& node : cluster.GetNodes()) {
    if (!node.node) continue;
    total_bytes += node.node->GetContext().options.memory_bytes;
    total_count += node.GetGroups().GetHeldGroups().size();
  }
  for (const SimulatedNode& node : cluster.GetNodes()) {
    // A node with less memory still needs a slot in every group if no other node can take it.
    if (!node.node || node.memory_bytes) continue;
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
    if (!status.IsOk()) {
      return MakeError(kPending, "{} in {}", status.GetMessage(),
                       FormatConfiguration(configuration));
    }
  }
  RETURN_IF_ERROR(CheckController(cluster));
  return CheckBalance(cluster);
}

}  // namespace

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
