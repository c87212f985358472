// Eviction and expiry on nodes of which some groups have no quorum.

#include "node/single_group_test_fixture.h"

namespace stripecache {
namespace {

constexpr uint32_t kGroupCount = 128;
constexpr uint64_t kChunkBytes = 2 * kKiB;

// Every group has the first three nodes. The other four members are either running or paused.
class LostQuorumTest : public ::testing::Test {
 protected:
  LostQuorumTest() {
    for (size_t index = 0; index < 11; ++index) {
      SimulatedProcess& process = *processes.emplace_back(&network.AddProcess());
      // Only the first node has chunks, and no content, so repair and the scrub must not run.
      const NodeOptions options{.advertised_address = process.GetAddress(),
                                .memory_bytes = 2 * kMiB,
                                .maintenance = {.busy_round_interval = 10h, .scrub_interval = 1h}};
      nodes.push_back(std::make_unique<Node>(process, options));
      process.ServeRequests(*nodes.back());
      nodes.back()->GetContext().groups.SetParameters({ClusterId{1}, kGroupCount});
    }
  }
  void TearDown() override { network.CrashAllProcesses(); }

  // The groups below `failed_group_count` have no quorum.
  void StartGroups(uint32_t failed_group_count) {
    for (GroupIndex group = 0; group < kGroupCount; ++group) {
      GroupConfiguration configuration{group, {2}, 0, {.quorum_size = 4}};
      for (size_t slot = 0; slot < 7; ++slot) {
        const size_t index = slot >= 3 && group < failed_group_count ? slot + 4 : slot;
        configuration.current.slots.push_back({nodes[index]->GetContext().self});
      }
      for (const auto& node : nodes) node->GetContext().groups.InstallConfiguration(configuration);
    }
    for (size_t index = 7; index < nodes.size(); ++index) processes[index]->Pause();
  }

  ObjectStore& GetStore() { return nodes[0]->GetContext().store; }

  // Stores an object on the first node, with retries for up to 5 s. Returns whether it fitted.
  bool StoreObject(GroupIndex min_group, std::optional<Duration> time_to_live = {}) {
    std::string key;
    GroupIndex group = 0;
    do {
      key = std::to_string(++counter);
      group = GetGroupIndex(key, kGroupCount);
    } while (group < min_group);
    auto buffer = GetStore().GetMemory().AllocateChunk(kChunkBytes);
    for (int attempt_count = 1; !buffer.IsOk(); ++attempt_count) {
      if (attempt_count == 500) return false;
      network.RunFor(10ms);
      buffer = GetStore().GetMemory().AllocateChunk(kChunkBytes);
    }
    const Record record{{.counter = counter},
                        RecordKind::kValue,
                        {StripeId{counter}, 4 * kChunkBytes, 4, 3},
                        time_to_live};
    (*buffer)->block_checksums = {0};
    return GetStore()
               .GetChunkStore()
               .InsertChunk(group, key, record.version, {record.stripe.id}, *buffer)
               .IsOk() &&
           GetStore().MergeRecord(group, key, record).IsOk();
  }

  SimulatedNetwork network;
  std::vector<SimulatedProcess*> processes;
  std::vector<std::unique_ptr<Node>> nodes;
  uint64_t counter = 0;
};

TEST_F(LostQuorumTest, OtherGroupsKeepEvicting) {
  constexpr uint32_t kFailedGroupCount = 16;
  StartGroups(kFailedGroupCount);
  // The oldest objects, and so the preferred victims, include those of the failed groups.
  for (int index = 0; index < 800; ++index) ASSERT_TRUE(StoreObject(0));
  for (int index = 0; index < 1500; ++index) {
    ASSERT_TRUE(StoreObject(kFailedGroupCount)) << index;
    network.RunFor(1ms);
  }
}

TEST_F(LostQuorumTest, OtherGroupsKeepExpiring) {
  constexpr uint32_t kFailedGroupCount = 48;
  StartGroups(kFailedGroupCount);
  for (int index = 0; index < 600; ++index) ASSERT_TRUE(StoreObject(0, 1s + index * 10ms));
  network.RunFor(15s);
  for (GroupIndex group = kFailedGroupCount; group < kGroupCount; ++group) {
    ASSERT_EQ(GetStore().GetSummary(group).chunk_count, 0) << group;
  }
}

TEST_F(LostQuorumTest, NodeWithoutAnyQuorumEvictsItsDeficitOnce) {
  StartGroups(kGroupCount);
  for (int index = 0; StoreObject(0); ++index) ASSERT_LT(index, 1024);
  const uint64_t eviction_count = nodes[0]->GetStatistics().eviction_count;
  EXPECT_LE(eviction_count, GetStore().GetMemory().GetDeficit() / kChunkBytes + 2);
  for (int index = 0; index < 10; ++index) EXPECT_FALSE(StoreObject(0));
  EXPECT_EQ(nodes[0]->GetStatistics().eviction_count, eviction_count);

  for (size_t index = 7; index < nodes.size(); ++index) processes[index]->Resume();
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(StoreObject(0));
}

}  // namespace
}  // namespace stripecache
