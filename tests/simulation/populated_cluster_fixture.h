// A cluster with the default timeouts and m = 3, filled with objects whose values the test tracks.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>

#include <map>

#include "simulation/convergence.h"

namespace stripecache {

class PopulatedClusterFixture : public testing::Test {
 protected:
  static constexpr size_t kObjectCount = 40;

  PopulatedClusterFixture() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  void StartCluster(uint32_t node_count, uint32_t group_count = 4) {
    cluster.emplace(SimulatedClusterOptions{
        .seed = seed,
        .node_count = node_count,
        .zone_count = zone_count,
        .parameters = {.group_count = group_count, .scale_divisor = zone_count > 0 ? 1U << 16 : 1},
        .controller = controller_options});
    ExpectConvergence();
    ClientTuning tuning;
    if (zone_count == 0) tuning.data_chunk_count = node_count >= 13 ? 10 : 4;
    client = &cluster->AddClient(10s, tuning);
    for (size_t index = 0; index < kObjectCount; ++index) WriteObject(index, "first");
  }

  SimulatedNetwork& GetNetwork() { return cluster->GetNetwork(); }
  SimulatedNode& GetNode(size_t index) { return cluster->GetNodes()[index]; }
  SimulatedController& GetController() { return cluster->GetControllers()[0]; }
  NodeStatus GetNodeStatus(size_t index) {
    const ClusterStatus status = GetController().controller->GetStatus();
    return *std::ranges::find(status.nodes, GetNode(index).id,
                              [](const NodeStatus& entry) { return entry.node.node_id; });
  }
  template <typename Request>
  void CallController(const Request& request) {
    const Address address = GetController().process->GetAddress();
    EXPECT_EQ(client->process.CallAndWait(address, request).status.GetMessage(), "");
  }

  bool WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
    for (Duration elapsed{0}; elapsed < timeout && !condition(); elapsed += 100ms) {
      GetNetwork().RunFor(100ms);
    }
    return condition();
  }
  void ExpectConvergence() { EXPECT_EQ(WaitForConvergence(*cluster, 300s).GetMessage(), ""); }

  // An empty `label` deletes the object.
  void WriteObject(size_t index, std::string_view label) {
    Write write{.key = fmt::format("key-{}", index)};
    std::string& value = values_[write.key];
    value = label.empty() ? "" : fmt::format("{:-^500}{:-^500}", index, label);
    if (!label.empty()) write.value.emplace(1, AsBytes(value));
    EXPECT_EQ(cluster->RunOperation<WriteOperation>(*client, std::move(write)).GetCode(),
              StatusCode::kOk);
  }

  // Expects that no get returns another value than the last one written.
  size_t CountUnreadableObjects() {
    size_t count = 0;
    for (const auto& [key, expected] : values_) {
      std::string value;
      const auto outcome =
          cluster->RunOperation<ReadOperation>(*client, key, MakeGetOptions(value));
      if (outcome.IsOk() && outcome->record.IsValue()) {
        EXPECT_EQ(value, expected) << key;
      } else {
        count += !outcome.IsOk() || !expected.empty();
      }
    }
    return count;
  }

  uint64_t seed = 1;
  uint32_t zone_count = 0;  // With zones, the objects have the widest stripes that those allow.
  ControllerOptions controller_options;
  std::optional<SimulatedCluster> cluster;
  SimulatedClient* client = nullptr;

 private:
  std::map<std::string, std::string> values_;
};

}  // namespace stripecache
