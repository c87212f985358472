// Starts a successor from the state after each instruction of a node's updates.

#include <set>

#include "protocol/lease_messages.h"
#include "simulation/crash_recorder.h"
#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

using FactSet = std::set<std::string>;

struct StoringChannel final : ReplyChannel {
  Peer peer;
  OutgoingMessage message;

  const Peer& GetPeer() const override { return peer; }
  void SendReply(OutgoingMessage reply) override { message = std::move(reply); }
};

// Bypasses the network, whose instructions would be traced too.
template <typename Request>
typename Request::Reply CallNode(Node& node, Request request) {
  const NodeContext& context = node.GetContext();
  request.header = {context.groups.GetParameters().cluster_id, context.self.incarnation, 0,
                    context.groups.GetEpoch(0)};
  const auto channel = std::make_shared<StoringChannel>();
  node.HandleRequest({Request::kType, Serialize(request)}, channel);
  CHECK(channel->message.type == kSuccessReplyType, "{}", channel->message.body);
  return *Deserialize<typename Request::Reply>(channel->message.body);
}

class InterruptedUpdateTest : public PopulatedClusterFixture {
 protected:
  // Its regions are small, which matters because each instruction copies them.
  static constexpr uint64_t kMemoryBytes = 512 * kKiB;

  InterruptedUpdateTest() {
    cluster.emplace(SimulatedClusterOptions{
        .node_count = 7, .parameters = {.group_count = 1}, .node = {.memory_bytes = kMemoryBytes}});
    ExpectConvergence();
    client = &cluster->AddClient(10s, {.data_chunk_count = 4});
  }

  ObjectStore& GetStore() { return GetNode(0).GetStore(); }
  Record MakeRecord(RecordKind kind) {
    Record record{{.counter = ++counter}, kind};
    if (kind == RecordKind::kValue) record.stripe = {StripeId{counter}, 32, 4, 3};
    return record;
  }
  void MergeRecord(std::string_view key, const Record& record) {
    CHECK(GetStore().MergeRecord(0, key, record).IsOk());
  }
  void InsertChunk(std::string_view key, const Record& record) {
    const ChunkId id{record.stripe.id, 0};
    const auto buffer = *GetStore().GetMemory().AllocateChunk(record.stripe.GetChunkSize());
    buffer->block_checksums = ComputeBlockChecksums(id, AsConstSegments(buffer->segments));
    CHECK(GetStore().GetChunkStore().InsertChunk(0, key, record.version, id, buffer).IsOk());
  }
  void EraseRecord(std::string_view key) {
    GetStore().GetGroups().FindGroup(0)->EraseEntry(key, *GetStore().FindEntry(0, key));
  }

  // The first result is the encoding of all records.
  std::pair<std::string, FactSet> DescribeSuccessor(const Predecessor& predecessor) {
    SimulatedNetwork network;
    SimulatedProcess& process = network.AddProcess();
    Node node(process,
              {.advertised_address = GetNode(0).member.address, .memory_bytes = kMemoryBytes},
              predecessor);
    ObjectStore& store = node.GetContext().store;
    const GroupPage page = store.ReadPage(0, "", SIZE_MAX);
    FactSet facts = {"versions " + Serialize(store.GetVersions(0))};
    for (const ChunkInfo& chunk : page.chunks) facts.insert("chunk " + Serialize(chunk));
    store.GetLosses().VisitKeys(
        0, "", [&](const LostKey& key) { return facts.insert("lost " + key.key).second; });
    for (const std::string& key : lost_keys) {
      if (store.GetRecord(0, key).kind == RecordKind::kEvicted ||
          store.GetLosses().GetMarkers().FindKeyLossTime(0, key) > 0s) {
        facts.insert("lost " + key);
      }
    }
    EXPECT_EQ(node.GetContext().self.incarnation, GetNode(0).member.incarnation);
    if (!HasFailure()) {
      for (const WitnessGrant& grant : CallNode(node, ReadWitnessesRequest()).grants)
        facts.insert(fmt::format("witness {} {}", grant.key, grant.lease_id));
      for (const PendingCommit& commit : CallNode(node, ReadStateRequest()).pending_commits)
        facts.insert("pending " + Serialize(commit));
    }
    process.Crash();
    return {Serialize(page.records), facts};
  }

  // Expects that every successor continues the incarnation with the records from before or after
  // `operation`, lacks no fact that both states have, and has none that neither has.
  void ExpectCrashSafety(std::string_view name, absl::FunctionRef<void()> operation) {
    SCOPED_TRACE(name);
    std::vector<Predecessor> states = RecordCrashStates(*GetNode(0).node, operation);
    EXPECT_GE(states.size(), 2);
    const auto [first_records, first_facts] = DescribeSuccessor(states.front());
    const auto [last_records, last_facts] = DescribeSuccessor(states.back());
    for (Predecessor& state : states) {
      if (HasFailure()) return;
      const auto [records, facts] = DescribeSuccessor(state);
      EXPECT_TRUE(records == first_records || records == last_records);
      for (const std::string& fact : facts)
        EXPECT_TRUE(first_facts.contains(fact) || last_facts.contains(fact)) << fact;
      for (const std::string& fact : first_facts)
        EXPECT_TRUE(facts.contains(fact) || !last_facts.contains(fact)) << fact;
    }
  }

  uint64_t counter = 1000;
  std::vector<std::string> lost_keys;
};

TEST_F(InterruptedUpdateTest, WritesKeepTheRecordsAndChunks) {
  const Record first = MakeRecord(RecordKind::kValue);
  const Record second = MakeRecord(RecordKind::kValue);
  const Record tombstone = MakeRecord(RecordKind::kDeleted);
  const Record third = MakeRecord(RecordKind::kValue);
  InsertChunk("other", MakeRecord(RecordKind::kValue));
  InsertChunk("key", first);
  ExpectCrashSafety("upload", [&] { InsertChunk("key", second); });
  ExpectCrashSafety("new row", [&] { MergeRecord("key", first); });
  ExpectCrashSafety("row of the same size", [&] { MergeRecord("key", second); });
  ExpectCrashSafety("shorter row", [&] { MergeRecord("key", tombstone); });
  ExpectCrashSafety("longer row", [&] { MergeRecord("key", third); });
  ExpectCrashSafety("freed chunk", [&] {
    GetStore().GetChunkStore().FreeChunk(0, "key", {first.stripe.id, 0});
  });
  ExpectCrashSafety("versions", [&] {
    GetStore().RaiseVersions(0, {third.version, second.version, first.version});
  });
  GetStore().RaiseVersions(2, {});
  ExpectCrashSafety("new group", [&] { GetStore().RaiseVersions(1, {}); });
  ExpectCrashSafety("dropped group", [&] { GetStore().DropGroup(1); });
}

TEST_F(InterruptedUpdateTest, ChangesOfTheIndexKeepTheRecords) {
  constexpr int kLeafCapacity = 63;
  const Record tombstone = MakeRecord(RecordKind::kDeleted);
  const auto insert_keys = [&](char prefix, int count) {
    for (int index = 0; index < count; ++index)
      MergeRecord(fmt::format("{}{:02}", prefix, index), tombstone);
  };
  insert_keys('m', kLeafCapacity);
  ExpectCrashSafety("new leaf", [&] { MergeRecord("z", tombstone); });
  ExpectCrashSafety("empty leaf", [&] { EraseRecord("z"); });
  ExpectCrashSafety("split", [&] { MergeRecord("a", tombstone); });
  for (const char* key : {"a", "m01"}) EraseRecord(key);
  ExpectCrashSafety("merge", [&] { EraseRecord("m02"); });
  insert_keys('n', 3);
  ExpectCrashSafety("redistribution", [&] { MergeRecord("a", tombstone); });
}

TEST_F(InterruptedUpdateTest, CompactionKeepsTheRowOfARegionThatItReleases) {
  MemoryPool& pool = *GetStore().GetMemory().GetPool();
  const Arena& arena = *pool.GetArenas()[0];
  std::vector<MutableByteSpan> padding;
  for (const char* key : {"a", "b", "c"}) {
    MergeRecord(key, MakeRecord(RecordKind::kDeleted));
    padding.push_back(*pool.ResizeRow({}, arena.GetFreeBytes()));
  }
  for (const MutableByteSpan row : padding) pool.ResizeRow(row, 0);
  ASSERT_TRUE(pool.StartCompaction());
  const uint64_t committed_bytes = arena.GetCommittedBytes();
  WorkBudget budget;
  ExpectCrashSafety("compaction",
                    [&] { GetStore().GetGroups().FindGroup(0)->RelocateRange(0, budget); });
  EXPECT_LT(arena.GetCommittedBytes(), committed_bytes);
}

TEST_F(InterruptedUpdateTest, LeaseRequestsKeepTheWitnessesAndPendingCommits) {
  WriteObject(0, "first");
  Node& node = *GetNode(0).node;
  const Version version = GetStore().GetVersions(0).clock;
  CallNode(node, ReserveRequest{.key = "other", .version = version, .precedes_commit = true});
  LeaseRequest lease{.key = "key", .mode = LeaseMode::kHolder, .lease_id = 1};
  ExpectCrashSafety("grant", [&] { lease.witness_grant_id = CallNode(node, lease).grant_id; });
  ExpectCrashSafety("confirmation", [&] { CallNode(node, lease); });
  ExpectCrashSafety("pending commit", [&] {
    CallNode(node, ReserveRequest{
                       .key = "key", .version = version, .lease_id = 1, .precedes_commit = true});
  });
  ExpectCrashSafety("takeover", [&] {
    CallNode(node, LeaseRequest{.key = "key", .mode = LeaseMode::kHolder, .lease_id = 2});
  });
  CallNode(node, LeaseRequest{.key = "key-2", .mode = LeaseMode::kHolder, .lease_id = 3});
  ExpectCrashSafety("prefix delete",
                    [&] { CallNode(node, ListRequest{.invalidates_leases = true}); });
}

TEST_F(InterruptedUpdateTest, ChangesOfTheLossTableHideNoLoss) {
  lost_keys = {"table/part", "dataset-1/part", "dataset-2/part", "dataset-3/part",
               "dataset-4/part"};
  auto& losses = const_cast<LossTable&>(GetStore().GetLosses());
  for (const std::string& key : std::span(lost_keys).subspan(1))
    losses.AddKey(0, {key, RecordKind::kEvicted, 1s});
  const Record tombstone = MakeEvictionRecord({.counter = ++counter}, RecordKind::kEvicted);
  MergeRecord(lost_keys[0], tombstone);
  GetStore().RaiseVersions(0, {.floor = tombstone.version});
  ExpectCrashSafety("name", [&] { GetStore().DropTombstone(0, lost_keys[0], tombstone.version); });
  ExpectCrashSafety("marker", [&] { losses.ShrinkTowardLimit(losses.GetSizeBytes() - 1, 2s); });
  losses.RemoveKeys(0, "");
  for (const std::string& key : lost_keys) losses.GetMarkers().AddKey(0, key, 2s);
  ExpectCrashSafety("merged markers", [&] { losses.GetMarkers().MergeOldMarkers(); });
}

TEST_F(InterruptedUpdateTest, CrashOfAllNodesDuringAnUpdateLosesNothing) {
  for (size_t index = 0; index < kObjectCount; ++index) WriteObject(index, "first");
  for (size_t index = 0; index < cluster->GetNodes().size(); ++index) {
    SimulatedNode& node = GetNode(index);
    const Record tombstone{node.GetStore().GetVersions(0).clock, RecordKind::kDeleted};
    const std::vector<Predecessor> states = RecordCrashStates(
        *node.node, [&] { CHECK(node.GetStore().MergeRecord(0, "a", tombstone).IsOk()); });
    // No time passes between the crashes.
    cluster->RestartNode(node, states[states.size() * (index + 7) / 14]);
  }
  ExpectConvergence();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_EQ(GetNetwork().GetCounter("handover.resumed_after_crash"), 7);
}

}  // namespace
}  // namespace stripecache
