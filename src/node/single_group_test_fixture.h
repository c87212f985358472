// A test fixture: seven simulated nodes that form one group, without a controller or a client.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "node/membership/group_table.h"
#include "node/node.h"
#include "node/store/object_store.h"
#include "placement/key_placement.h"
#include "simulation/simulated_network.h"

namespace stripecache {

class SingleGroupTest : public ::testing::Test {
 protected:
  static constexpr size_t kNodeCount = 7;
  static constexpr uint64_t kMemoryBytes = 2 * kMiB;

  SingleGroupTest() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      SimulatedProcess& process = *processes.emplace_back(&network.AddProcess());
      nodes.push_back(std::make_unique<Node>(
          process,
          NodeOptions{.advertised_address = process.GetAddress(), .memory_bytes = kMemoryBytes}));
      process.ServeRequests(*nodes.back());
      nodes.back()->GetContext().groups.SetParameters({ClusterId{1}, /*group_count=*/1});
      configuration.current.slots.push_back({nodes.back()->GetContext().self});
    }
    AdvanceEpoch();
  }
  void TearDown() override { network.CrashAllProcesses(); }

  void AdvanceEpoch() {
    configuration.epoch.configuration_number += 2;
    for (const auto& node : nodes) node->GetContext().groups.InstallConfiguration(configuration);
  }

  ObjectStore& GetStore(size_t node_index) { return nodes[node_index]->GetContext().store; }

  GroupHeader MakeHeader(size_t node_index) const {
    return {ClusterId{1}, nodes[node_index]->GetContext().self.incarnation, 0, configuration.epoch};
  }

  template <typename Request>
  ResponseWithPayload<Request> CallNode(size_t node_index, const Request& request,
                                        std::string_view payload = {}) {
    return writer.CallAndWait(processes[node_index]->GetAddress(), request, payload);
  }

  // Each record has a higher version than the one before.
  Record MakeValue(uint64_t chunk_bytes = 64) {
    ++counter;
    return {{.counter = counter}, RecordKind::kValue, {StripeId{counter}, 4 * chunk_bytes, 4, 3}};
  }

  UploadRequest MakeUpload(size_t node_index, const std::string& key, const Record& record,
                           uint8_t chunk_index, std::string_view bytes) const {
    const ChunkId id{record.stripe.id, chunk_index};
    return {MakeHeader(node_index), key, record.version, id,
            ComputeBlockChecksums(id, Segments(1, AsBytes(bytes)))};
  }

  Status UploadChunk(size_t node_index, const std::string& key, const Record& record,
                     uint8_t chunk_index) {
    const std::string bytes(record.stripe.GetChunkSize(), 'x');
    return CallNode(node_index, MakeUpload(node_index, key, record, chunk_index, bytes), bytes)
        .status;
  }

  // Node i receives chunk i.
  Status SaveObject(const std::string& key, const Record& record) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      RETURN_IF_ERROR(UploadChunk(index, key, record, index));
    }
    for (size_t index = 0; index < kNodeCount; ++index) {
      RETURN_IF_ERROR(CallNode(index, CommitRequest{MakeHeader(index), key, record}).status);
    }
    return {};
  }

  SimulatedNetwork network;
  SimulatedProcess& writer = network.AddProcess(Role::kWrite);
  std::vector<SimulatedProcess*> processes;
  std::vector<std::unique_ptr<Node>> nodes;
  GroupConfiguration configuration{.current = {.quorum_size = 4}};
  uint64_t counter = 0;
};

}  // namespace stripecache
