// A test fixture: simulated nodes, of which the first 16 form one group that stores real stripes.
// The test plays the controller and the writers.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "coding/stripe_codec.h"
#include "node/membership/group_table.h"
#include "node/node.h"
#include "node/store/object_store.h"
#include "protocol/maintenance_messages.h"
#include "simulation/simulated_network.h"

namespace stripecache {

struct TestObject {
  std::string key;
  Record record;
  std::vector<std::string> chunks;

  ChunkId GetChunkId(size_t index) const { return {record.stripe.id, static_cast<uint8_t>(index)}; }
};

class MaintenanceTest : public ::testing::Test {
 protected:
  static constexpr size_t kMemberCount = 16;

  void TearDown() override { network.CrashAllProcesses(); }

  // Node i fills slot i, so node 0 is the coordinator.
  void StartNodes(size_t node_count = 20) {
    std::vector<NodeInfo> infos;
    for (size_t index = 0; index < node_count; ++index) {
      SimulatedProcess& process = *processes.emplace_back(&network.AddProcess());
      options.advertised_address = process.GetAddress();
      process.ServeRequests(*nodes.emplace_back(std::make_unique<Node>(process, options)));
      infos.push_back({.member = GetMember(index), .memory_bytes = options.memory_bytes});
      if (index < kMemberCount) configuration.current.slots.push_back({GetMember(index)});
    }
    for (const auto& node : nodes) {
      node->GetContext().groups.SetParameters(parameters);
      node->GetContext().groups.SetNodes(infos);
    }
    PublishConfiguration();
  }

  void PublishConfiguration() {
    configuration.epoch.configuration_number += 2;
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (!processes[index]->IsCrashed()) {
        nodes[index]->GetContext().groups.InstallConfiguration(configuration);
      }
    }
  }

  // Transfers the records of `old_node`, which is in its initial slot, to its replacement.
  void ReplaceMember(size_t old_node, size_t new_node, bool is_source) {
    for (const auto& [key, record] : GetStore(old_node).ReadPage(0, "", SIZE_MAX).records) {
      ASSERT_TRUE(GetStore(new_node).MergeRecord(0, key, record).IsOk());
    }
    GetStore(new_node).RaiseVersions(0, GetStore(old_node).GetVersions(0));
    GetStore(old_node).DiscardRecords(0);
    configuration.current.slots[old_node] = {GetMember(new_node), configuration.epoch};
    if (is_source) configuration.chunk_sources.push_back(GetMember(old_node));
    PublishConfiguration();
  }

  void KillAndReplaceMember(size_t old_node, size_t new_node) {
    ReplaceMember(old_node, new_node, /*is_source=*/false);
    processes[old_node]->Crash();
  }

  ObjectStore& GetStore(size_t node) { return nodes[node]->GetContext().store; }
  const Member& GetMember(size_t node) { return nodes[node]->GetContext().self; }
  GroupHeader MakeHeader(size_t node) {
    return {parameters.cluster_id, GetMember(node).incarnation, 0, configuration.epoch};
  }

  // Returns the node at `position` of the key's permutation.
  size_t FindNode(const TestObject& object, size_t position) {
    const Member member = GetPermutedMembers(object.key, configuration.current)[position];
    size_t node = 0;
    while (GetMember(node) != member) ++node;
    return node;
  }

  // Encodes random bytes, and reserves a new version on every member.
  TestObject ReserveObject(const std::string& key, uint64_t size_bytes = 1000, uint8_t k = 4) {
    std::string value(size_bytes, '\0');
    for (char& byte : value) byte = static_cast<char>(client.GetRandom());
    Stripe stripe{StripeId{client.GetRandom()}, size_bytes, k, 3};
    std::vector<std::byte> parity(3 * stripe.GetChunkSize());
    const EncodedStripe encoded =
        EncodeStripe(stripe.id, Segments(1, AsBytes(value)), k, 3, parity);
    stripe.checksum = encoded.object_checksum;
    TestObject object{key, {ReserveVersion(), RecordKind::kValue, stripe}};
    for (const EncodedChunk& chunk : encoded.chunks) {
      object.chunks.emplace_back();
      for (const ByteSpan segment : chunk.bytes) object.chunks.back() += AsText(segment);
    }
    return object;
  }

  Version ReserveVersion() {
    counter += 10;
    for (size_t node = 0; node < kMemberCount; ++node) {
      GetStore(node).RaiseVersions(0, {.clock = {.counter = counter}});
    }
    return {.counter = counter};
  }

  Status UploadChunk(const TestObject& object, size_t index, size_t node) {
    const ChunkId id = object.GetChunkId(index);
    const UploadRequest request{
        MakeHeader(node), object.key, object.record.version, id,
        ComputeBlockChecksums(id, Segments(1, AsBytes(object.chunks[index])))};
    return client.CallAndWait(GetMember(node).address, request, object.chunks[index], 600s).status;
  }

  // Stores the record on the initial members in [first_node, end_node).
  void StoreRecord(const std::string& key, const Record& record, size_t first_node = 0,
                   size_t end_node = kMemberCount) {
    for (size_t node = first_node; node < end_node; ++node) {
      EXPECT_TRUE(GetStore(node).MergeRecord(0, key, record).IsOk());
    }
  }

  TestObject UploadObject(const std::string& key, uint64_t size_bytes = 1000, uint8_t k = 4) {
    TestObject object = ReserveObject(key, size_bytes, k);
    for (size_t index = 0; index < object.chunks.size(); ++index) {
      EXPECT_TRUE(UploadChunk(object, index, FindNode(object, index)).IsOk());
    }
    return object;
  }

  TestObject SaveObject(const std::string& key, uint64_t size_bytes = 1000, uint8_t k = 4) {
    TestObject object = UploadObject(key, size_bytes, k);
    StoreRecord(key, object.record);
    return object;
  }

  std::vector<TestObject> SaveObjects(size_t count) {
    std::vector<TestObject> objects;
    while (objects.size() < count) {
      std::string key = fmt::format("key{}", objects.size());
      while (GetGroupIndex(key, parameters.group_count) != 0) key += "x";
      objects.push_back(SaveObject(key, 1000, static_cast<uint8_t>(4 + objects.size() % 7)));
    }
    return objects;
  }

  // Whether the node has the chunk with the right bytes and checksums.
  bool HoldsChunk(size_t node, const TestObject& object, size_t index) {
    const ChunkId id = object.GetChunkId(index);
    const auto buffer = GetStore(node).GetChunkStore().PinChunk(0, object.key, id);
    if (!buffer) return false;
    std::string bytes;
    for (const ByteSpan segment : buffer->segments) bytes += AsText(segment);
    return bytes == object.chunks[index] &&
           buffer->block_checksums == ComputeBlockChecksums(id, Segments(1, AsBytes(bytes)));
  }

  // Whether each chunk is at its own position.
  bool IsInPosition(const TestObject& object) {
    for (size_t index = 0; index < object.chunks.size(); ++index) {
      if (!HoldsChunk(FindNode(object, index), object, index)) return false;
    }
    return true;
  }

  SimulatedNetwork network;
  SimulatedProcess& client = network.AddProcess();
  NodeOptions options{.memory_bytes = 16 * kMiB};
  ClusterParameters parameters{ClusterId{1}, /*group_count=*/1};
  std::vector<SimulatedProcess*> processes;
  std::vector<std::unique_ptr<Node>> nodes;
  GroupConfiguration configuration{.current = {.quorum_size = 10}};
  uint64_t counter = 0;
};

}  // namespace stripecache
