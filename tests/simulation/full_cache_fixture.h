// A cache that is filled with objects of one size, and whose repair rate is that of a 96 GB node.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>

#include <set>

#include "simulation/convergence.h"

namespace stripecache {

inline constexpr uint64_t kMemoryBytes = 2 * kMiB;
inline constexpr uint64_t kChunkBytes = 4 * kKiB;
inline constexpr int kDataChunkCount = 10;
// The 13 chunks and 16 records of an object.
inline constexpr uint64_t kObjectBytes = 13 * kChunkBytes + 16 * 100;

class FullCacheFixture : public testing::Test {
 protected:
  FullCacheFixture() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  // Writes objects for `fill_fraction` of the memory.
  void StartCluster(double fill_fraction, uint32_t node_count = 24, uint32_t rack_count = 6) {
    cluster.emplace(SimulatedClusterOptions{
        .node_count = node_count,
        .rack_count = rack_count,
        .zone_count = zone_count,
        .parameters = {.group_count = group_count},
        .node = {.memory_bytes = kMemoryBytes, .maintenance = maintenance_options},
        .controller = controller_options});
    object_count = 0;
    ExpectConvergence();
    client = &cluster->AddClient(60s, {.data_chunk_count = kDataChunkCount});
    WriteObjects(fill_fraction, 20s);
    GetNetwork().RunFor(30s);
    initial_eviction_count = GetNetwork().GetCounter("eviction.evicted");
    ASSERT_EQ(initial_eviction_count > 0, fill_fraction > 1);
  }

  SimulatedNetwork& GetNetwork() { return cluster->GetNetwork(); }
  SimulatedNode& GetNode(size_t index) { return cluster->GetNodes()[index]; }
  uint64_t CountEvictions() {
    return GetNetwork().GetCounter("eviction.evicted") - initial_eviction_count;
  }
  void ExpectConvergence(Duration timeout = 15min) {
    EXPECT_EQ(WaitForConvergence(*cluster, timeout).GetMessage(), "");
  }

  static std::string MakeValue(size_t index) {
    return fmt::format("{:-^{}}", index, kDataChunkCount * kChunkBytes);
  }
  void WriteObjects(double memory_fraction, Duration duration) {
    const auto count = static_cast<int>(memory_fraction * kMemoryBytes / kObjectBytes *
                                        cluster->GetOptions().node_count);
    const Duration start_time = cluster->GetElapsedTime();
    for (int index = 1; index <= count; ++index, ++object_count) {
      const std::string value = MakeValue(object_count);
      Write write{.key = std::to_string(object_count), .value = Segments(1, AsBytes(value))};
      ASSERT_EQ(
          cluster->RunOperation<WriteOperation>(*client, std::move(write)).GetStatus().GetMessage(),
          "");
      GetNetwork().RunFor(std::max<Duration>(
          start_time + duration * index / count - cluster->GetElapsedTime(), 0s));
    }
  }

  bool ReadObject(size_t index) {
    std::string value;
    const auto outcome =
        cluster->RunOperation<ReadOperation>(*client, std::to_string(index), MakeGetOptions(value));
    return outcome.IsOk() && outcome->record.IsValue() && value == MakeValue(index);
  }

  // Returns the keys that have fewer than k + `redundancy` chunks on the nodes that are running.
  std::set<std::string> ListKeysBelow(size_t redundancy) {
    std::map<std::string, std::set<int>> indexes;
    for (const SimulatedNode& node : cluster->GetNodes()) {
      if (!node.node || paused_nodes.contains(node.id)) continue;
      for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
        for (const ChunkInfo& chunk : node.ReadGroup(group).chunks) {
          indexes[chunk.key].insert(chunk.id.index);
        }
      }
    }
    std::set<std::string> keys;
    for (const auto& [key, held] : indexes) {
      if (held.size() < kDataChunkCount + redundancy) keys.insert(key);
    }
    return keys;
  }

  void PauseRacks(size_t first_rack, size_t rack_count) {
    for (SimulatedNode& node : cluster->GetNodes()) {
      for (size_t index = first_rack; index < first_rack + rack_count; ++index) {
        if (node.rack != GetNode(index).rack) continue;
        node.process->Pause();
        paused_nodes.insert(node.id);
      }
    }
  }
  void ResumeNodes() {
    for (SimulatedNode& node : cluster->GetNodes()) {
      if (paused_nodes.erase(node.id) > 0) node.process->Resume();
    }
  }
  template <typename Request>
  void CallController(const Request& request) {
    const Address address = cluster->GetControllers()[0].process->GetAddress();
    EXPECT_EQ(client->process.CallAndWait(address, request).status.GetMessage(), "");
  }

  // Expects full redundancy, even slots, and no miss other than of the objects that were evicted.
  void ExpectRecovery(uint64_t max_eviction_count = 0, Duration timeout = 15min) {
    ExpectConvergence(timeout);
    EXPECT_LE(CountEvictions(), max_eviction_count);
    size_t miss_count = 0;
    for (size_t index = 0; index < object_count; ++index) miss_count += !ReadObject(index);
    EXPECT_LE(miss_count, initial_eviction_count + CountEvictions());
  }

  // Returns the evictions of a run that starts with a rack outage of 10 minutes, divided by those
  // of the same run without it. The write rate is that of 5 GB/s into 19.2 TB.
  double MeasureEvictionRatio(uint32_t rack_count, Duration write_duration) {
    std::array<double, 2> eviction_counts{};
    for (const size_t paused_count : {0, 1}) {
      StartCluster(1.1, 24, rack_count);
      PauseRacks(0, paused_count);
      WriteObjects(0.2, 10min);
      ResumeNodes();
      WriteObjects(0.2 * ToSeconds(write_duration - 10min) / 600, write_duration - 10min);
      GetNetwork().RunFor(2s);
      ExpectRecovery(CountEvictions());
      eviction_counts.at(paused_count) = static_cast<double>(CountEvictions());
    }
    return eviction_counts[1] / eviction_counts[0];
  }

  uint32_t group_count = 36;
  uint32_t zone_count = 0;
  ControllerOptions controller_options;
  MaintenanceOptions maintenance_options{.repair_bytes_per_second = kMemoryBytes / 256};
  std::optional<SimulatedCluster> cluster;
  SimulatedClient* client = nullptr;
  std::set<std::string> paused_nodes;
  size_t object_count = 0;
  uint64_t initial_eviction_count = 0;
};

}  // namespace stripecache
