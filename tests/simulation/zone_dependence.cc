#include "simulation/zone_dependence.h"

#include <map>

namespace stripecache {

std::set<std::string> ListZoneDependentKeys(SimulatedCluster& cluster, GroupIndex group,
                                            int max_chunk_count) {
  std::map<std::string, Record> records;
  std::map<StripeId, std::vector<std::pair<std::string_view, int>>> chunks;
  for (const SimulatedNode& node : cluster.GetNodes()) {
    if (!node.node) continue;
    const GroupPage page = node.ReadGroup(group);
    for (const auto& [key, record] : page.records) {
      if (records[key].version < record.version) records[key] = record;
    }
    for (const ChunkInfo& chunk : page.chunks)
      chunks[chunk.id.stripe_id].emplace_back(node.zone, chunk.id.index);
  }
  std::set<std::string> keys;
  for (const auto& [key, record] : records) {
    if (!record.IsValue() || record.stripe.GetChunkCount() > max_chunk_count) continue;
    for (const auto& [lost_zone, lost_index] : chunks[record.stripe.id]) {
      std::set<int> indexes;
      for (const auto& [zone, index] : chunks[record.stripe.id]) {
        if (zone != lost_zone) indexes.insert(index);
      }
      if (indexes.size() < record.stripe.data_chunk_count) keys.insert(key);
    }
  }
  return keys;
}

std::set<std::string> ListZoneDependentKeys(SimulatedCluster& cluster) {
  std::set<std::string> keys;
  for (GroupIndex group = 0; group < cluster.GetOptions().parameters.group_count; ++group)
    keys.merge(ListZoneDependentKeys(cluster, group, kMaxChunkCount));
  return keys;
}

}  // namespace stripecache
