#include <map>
#include <set>

#include "node/hot_replicas/replica_router.h"
#include "node/maintenance/maintenance_test_fixture.h"

namespace stripecache {
namespace {

class HotReplicasTest : public MaintenanceTest {
 protected:
  static constexpr size_t kReplicaNode = 19;
  static constexpr GroupIndex kOtherGroup = 1;

  // Each node outside the group stores `chunk_bytes`, of which its replicas may use 3%.
  void StartFilledNodes(size_t node_count = 20, uint64_t chunk_bytes = 4'000'000) {
    StartNodes(node_count);
    for (size_t node = kMemberCount; node < node_count; ++node) {
      ObjectStore& store = GetStore(node);
      ASSERT_TRUE(store.GetChunkStore()
                      .InsertChunk(kOtherGroup, "cold", {}, {},
                                   *store.GetMemory().AllocateChunk(chunk_bytes))
                      .IsOk());
    }
  }
  // Reads "key" from `holder` for `duration`, and returns the replicas that it names.
  std::set<Address> CollectReplicas(size_t holder, Duration duration) {
    std::set<Address> replicas;
    const ReadRequest request{MakeHeader(holder), "key", ChunkSelection()};
    for (const TimePoint end = network.GetTime() + duration; network.GetTime() < end;) {
      const auto response = client.CallAndWait(GetMember(holder).address, request);
      if (response.reply.replica) replicas.insert(*response.reply.replica);
    }
    return replicas;
  }
  ReadReplicaRequest MakeRequest(const TestObject& object, size_t index = 0) {
    return {0, object.key, object.GetChunkId(index),
            GetMember(FindNode(object, index)).incarnation};
  }
  ResponseWithPayload<ReadReplicaRequest> ReadReplica(const ReadReplicaRequest& request) {
    return client.CallAndWait(GetMember(kReplicaNode).address, request);
  }
};

TEST_F(HotReplicasTest, SpreadsHotObjectEvenlyOverNodesOutsideItsGroup) {
  parameters.scale_divisor = 256;
  StartFilledNodes(32, 500'000);  // One replica leaves no room for a second.
  const TestObject object = SaveObject("key", 40'000);
  std::map<Address, std::set<size_t>> indexes_by_replica;
  std::map<Address, int> read_counts;
  const auto read_object = [&] {
    for (size_t index = 0; index < 4; ++index) {
      const size_t node = FindNode(object, index);
      Address sender = GetMember(node).address;
      auto response =
          client.CallAndWait(sender, ReadRequest{MakeHeader(node), "key", ChunkSelection()});
      ASSERT_EQ(response.reply.record->version, object.record.version);
      if (response.reply.replica) {
        sender = *response.reply.replica;
        indexes_by_replica[sender].insert(index);
        response.payload += client.CallAndWait(sender, MakeRequest(object, index)).payload;
      }
      ASSERT_EQ(response.payload, object.chunks[index]);
      ++read_counts[sender];
    }
  };
  for (const TimePoint end = network.GetTime() + 1100ms; network.GetTime() < end;) read_object();
  read_counts.clear();
  for (int count = 0; count < 500; ++count) read_object();

  for (size_t node = 0; node < nodes.size(); ++node) {
    EXPECT_EQ(indexes_by_replica[GetMember(node).address].size(), node < kMemberCount ? 0 : 1);
  }
  for (const auto& [address, count] : read_counts) EXPECT_NEAR(count, 100, 5);
  EXPECT_EQ(network.GetCounter("hot.fill"), 16);

  network.RunFor(5s);
  EXPECT_EQ(network.GetCounter("hot.dropped"), 16);
  indexes_by_replica.clear();
  read_object();
  EXPECT_TRUE(indexes_by_replica.empty());
}

TEST_F(HotReplicasTest, SpreadsOnlyTheChunkThatRangeReadsRequest) {
  parameters.scale_divisor = 256;
  StartFilledNodes(32);
  const TestObject object = SaveObject("key", 400'000);
  std::map<Address, int> read_counts;
  const auto find_replica = [&](size_t index) {
    const size_t node = FindNode(object, index);
    const ReadRequest request{MakeHeader(node), "key", std::nullopt, ReadAccess::kRanges};
    const auto response = client.CallAndWait(GetMember(node).address, request);
    EXPECT_EQ(response.payload, "");
    return response.reply.replica;
  };
  const auto read_range = [&] {
    ASSERT_EQ(find_replica(0), std::nullopt);
    const std::optional<Address> replica = find_replica(1);
    const Address sender = replica.value_or(GetMember(FindNode(object, 1)).address);
    const ReadChunkRequest holder_request{0, "key", object.GetChunkId(1), kBlockBytes, kBlockBytes};
    ReadReplicaRequest replica_request = MakeRequest(object, 1);
    replica_request.offset = kBlockBytes;
    ASSERT_EQ(replica ? client.CallAndWait(sender, replica_request).payload
                      : client.CallAndWait(sender, holder_request).payload,
              object.chunks[1].substr(kBlockBytes));
    ++read_counts[sender];
    network.RunFor(5ms);
  };
  for (const TimePoint end = network.GetTime() + 1100ms; network.GetTime() < end;) read_range();
  read_counts.clear();
  for (int count = 0; count < 1000; ++count) read_range();

  EXPECT_EQ(read_counts.size(), 5);
  for (const auto& [address, count] : read_counts) EXPECT_NEAR(count, 200, 10);
  EXPECT_EQ(network.GetCounter("hot.fill"), 4);
}

TEST_F(HotReplicasTest, StopsRedirectingToPausedReplica) {
  parameters.scale_divisor = 256;
  StartFilledNodes(32);
  const size_t holder = FindNode(SaveObject("key", 40'000), 0);
  std::set<Address> replicas = CollectReplicas(holder, 2s);
  ASSERT_EQ(replicas.size(), 4);
  size_t paused = 0;
  while (replicas.erase(GetMember(paused).address) == 0) ++paused;
  processes[paused]->Pause();
  CollectReplicas(holder, 1100ms);
  EXPECT_EQ(CollectReplicas(holder, 2s), replicas);
  processes[paused]->Resume();
  EXPECT_EQ(CollectReplicas(holder, 1100ms).size(), 4);
}

TEST_F(HotReplicasTest, DoesNotRedirectToNodeThatStoresTooLittle) {
  parameters.scale_divisor = 256;
  StartFilledNodes(32);
  const size_t holder = FindNode(SaveObject("key", 40'000), 0);
  std::set<Address> replicas = CollectReplicas(holder, 2s);
  ASSERT_EQ(replicas.size(), 4);
  size_t emptied = 0;
  while (replicas.erase(GetMember(emptied).address) == 0) ++emptied;
  GetStore(emptied).DropGroup(kOtherGroup);
  CollectReplicas(holder, 1100ms);
  EXPECT_EQ(CollectReplicas(holder, 2s), replicas);
}

TEST(ComputeSharesTest, GivesLessToNodesThatAreBusyWithTheirOwnChunks) {
  const std::vector<SendRates> nodes = {{10, 50}, {10, 50}, {40, 80}, {100, 100}};
  EXPECT_EQ(ComputeShares(nodes, 40), (std::vector{0.4, 0.4, 0.2, 0.0}));
}

TEST_F(HotReplicasTest, FillsOnceForSimultaneousReaders) {
  StartFilledNodes();
  const TestObject object = SaveObject("key", 400'000);
  int success_count = 0;
  std::vector<Handle> calls(50);
  for (Handle& call : calls) {
    call = StartCall(client, GetMember(kReplicaNode).address, MakeRequest(object),
                     [&](const Response<ReadReplicaRequest>& response) {
                       success_count += response.payload_size == object.chunks[0].size() ? 1 : 0;
                     });
  }
  network.RunFor(100ms);
  EXPECT_EQ(success_count, 50);
  EXPECT_EQ(GetStore(FindNode(object, 0)).GetStatistics().sent_bytes, object.chunks[0].size());
}

TEST_F(HotReplicasTest, ServesTheStartOfAChunkWhileItsFillIsStalled) {
  StartFilledNodes();
  const TestObject object = SaveObject("key", 400'000);
  network.SetMessageFilter([](const SentMessage& message) {
    return message.request_type == ReadChunkRequest::kType
               ? MessageFault{.stall_offset = kBlockBytes + 9}
               : MessageFault();
  });
  ReadReplicaRequest request = MakeRequest(object);
  request.size = kBlockBytes;
  EXPECT_EQ(ReadReplica(request).payload, object.chunks[0].substr(0, kBlockBytes));
  request.offset = kBlockBytes;
  request.size = 1;
  EXPECT_EQ(ReadReplica(request).status.GetCode(), StatusCode::kUnavailable);
}

TEST_F(HotReplicasTest, FillsOnlyTheSegmentsOfItsSlice) {
  StartFilledNodes(20, 8'000'000);
  const TestObject object = SaveObject("key", 4 * (3 * kBlockBytes + 100));
  ReadReplicaRequest request = MakeRequest(object);
  request.segment_block_count = 1;
  request.slice_count = 2;
  for (const uint64_t block : {1, 3}) {
    request.offset = block * kBlockBytes;
    EXPECT_EQ(ReadReplica(request).payload, object.chunks[0].substr(request.offset, kBlockBytes));
    network.RunFor(10ms);
    EXPECT_EQ(GetStore(FindNode(object, 0)).GetStatistics().sent_bytes,
              object.chunks[0].size() - 2 * kBlockBytes);
  }
  for (const uint64_t offset : {4 * kBlockBytes, UINT64_MAX}) {
    request.offset = offset;
    EXPECT_EQ(ReadReplica(request).status.GetCode(), StatusCode::kInvalidArgument);
  }
}

TEST_F(HotReplicasTest, RefusesReplicasBeyondItsCapacityUntilOthersAreIdle) {
  StartFilledNodes();
  const TestObject object = SaveObject("key", 200'000);  // The capacity is two chunks.
  EXPECT_TRUE(ReadReplica(MakeRequest(object, 0)).status.IsOk());
  EXPECT_TRUE(ReadReplica(MakeRequest(object, 1)).status.IsOk());
  EXPECT_EQ(ReadReplica(MakeRequest(object, 2)).status.GetCode(), StatusCode::kOverloaded);
  network.RunFor(5s);
  EXPECT_EQ(ReadReplica(MakeRequest(object, 2)).payload, object.chunks[2]);
}

TEST_F(HotReplicasTest, DropsReplicaInUseWhenOwnChunksAreFreed) {
  StartFilledNodes();
  const TestObject object = SaveObject("key");
  EXPECT_TRUE(ReadReplica(MakeRequest(object)).status.IsOk());
  GetStore(kReplicaNode).DropGroup(kOtherGroup);
  network.RunFor(options.hot_replicas.idle_timeout);
  EXPECT_EQ(ReadReplica(MakeRequest(object)).status.GetCode(), StatusCode::kOverloaded);
  EXPECT_EQ(GetStore(kReplicaNode).GetStatistics().used_bytes, 0);
}

TEST_F(HotReplicasTest, FailedFillIsReportedAndRetriedLater) {
  StartFilledNodes();
  const TestObject object = SaveObject("key");
  processes[FindNode(object, 0)]->Pause();
  EXPECT_EQ(ReadReplica(MakeRequest(object)).status.GetCode(), StatusCode::kUnavailable);
  EXPECT_EQ(ReadReplica(MakeRequest(object)).status.GetCode(), StatusCode::kUnavailable);
  EXPECT_EQ(network.GetCounter("hot.fill"), 1);
  processes[FindNode(object, 0)]->Resume();

  network.SetMessageFilter([](const SentMessage&) { return MessageFault{.corrupt_offset = 3}; });
  EXPECT_EQ(ReadReplica(MakeRequest(object, 1)).status.GetCode(), StatusCode::kCorrupt);
  network.SetMessageFilter(nullptr);
  network.RunFor(2s);
  EXPECT_EQ(ReadReplica(MakeRequest(object, 0)).payload, object.chunks[0]);
  EXPECT_EQ(ReadReplica(MakeRequest(object, 1)).payload, object.chunks[1]);
}

TEST_F(HotReplicasTest, StopsServingReplicaThatReaderFoundCorrupt) {
  StartFilledNodes();
  const TestObject object = SaveObject("key");
  EXPECT_TRUE(ReadReplica(MakeRequest(object)).status.IsOk());
  SendNotice(client, GetMember(kReplicaNode).address,
             CorruptChunkNotice{0, "key", object.GetChunkId(0)});
  network.RunFor(10ms);
  EXPECT_EQ(ReadReplica(MakeRequest(object)).status.GetCode(), StatusCode::kCorrupt);
}

TEST_F(HotReplicasTest, RejectsUnknownHolderAndUnknownChunk) {
  StartFilledNodes();
  const TestObject object = SaveObject("key");
  ReadReplicaRequest request = MakeRequest(object);
  request.holder = IncarnationId{1};
  EXPECT_EQ(ReadReplica(request).status.GetCode(), StatusCode::kNotFound);
  EXPECT_EQ(network.GetCounter("hot.fill"), 0);
  EXPECT_EQ(ReadReplica(MakeRequest(object, 15)).status.GetCode(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace stripecache
