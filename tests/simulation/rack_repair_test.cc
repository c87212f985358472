// The control messages of a rack's repair. See journal/rack-repair.md.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class RackRepairTest : public FullCacheFixture {
 protected:
  // Each of the 10 racks has one or two members of each group. The repair of one takes 200 s.
  void SetUp() override {
    group_count = 128;
    StartCluster(0.7, 40, 10);
  }

  uint64_t CountChanges() { return GetNetwork().GetCounter("controller.change_proposed"); }
};

TEST_F(RackRepairTest, SpreadsReplacementsOverAnEighthOfTheRepair) {
  PauseRacks(0, 1);
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return CountChanges() > 0; }));
  for (Duration elapsed{0}; elapsed < 30s; elapsed += 1s) {
    const uint64_t previous_count = CountChanges();
    GetNetwork().RunFor(1s);
    EXPECT_LE(CountChanges() - previous_count, group_count / 8);
  }
  for (GroupIndex group = 0; group < group_count; ++group) {
    for (const Member& voter : GetVoters(cluster->GetLatestConfiguration(group)))
      EXPECT_FALSE(paused_nodes.contains(cluster->FindNode(voter.incarnation)->id)) << group;
  }
}

TEST_F(RackRepairTest, ReplacesAtOnceWhereNoRedundancyRemains) {
  PauseRacks(0, 3);
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return CountChanges() > 0; }));
  GetNetwork().RunFor(4s);
  EXPECT_GE(CountChanges(), group_count);
}

TEST_F(RackRepairTest, SurveysRarelyWhileTheFirstTasksOfAGroupRun) {
  PauseRacks(0, 1);
  GetNetwork().RunFor(8s);
  const uint64_t initial_count = GetNetwork().GetCounter("repair.survey");
  GetNetwork().RunFor(40s);
  // Rounds that double their interval from 2 s make 5.4 surveys of each group.
  EXPECT_LE(GetNetwork().GetCounter("repair.survey") - initial_count, 5 * group_count);
}

class RepairMessageTest : public FullCacheFixture {};

TEST_F(RepairMessageTest, SmallTasksOfOneGroupStartTogether) {
  // The reads of a task cost 80 ms.
  maintenance_options.repair_bytes_per_second = kDataChunkCount * kChunkBytes * 1000 / 80;
  StartCluster(0.7, 40, 10);
  using Batch = std::pair<Address, TimePoint>;
  std::map<Batch, std::set<GroupIndex>> groups;
  size_t read_count = 0;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (message.IsRequest<ReadChunkRequest>()) {
      ++read_count;
      groups[{message.source, GetNetwork().GetTime()}].insert(
          Deserialize<ReadChunkRequest>(message.body)->group);
    }
    return MessageFault();
  });
  PauseRacks(0, 1);
  GetNetwork().RunFor(20s);
  GetNetwork().SetMessageFilter(nullptr);
  EXPECT_GT(read_count, 5 * kDataChunkCount * groups.size() / 2);
  for (const auto& [batch, batch_groups] : groups) EXPECT_EQ(batch_groups.size(), 1);
}

TEST_F(RepairMessageTest, SamplesAmpleColdMemoryRarely) {
  StartCluster(1.1);
  PauseRacks(0, 1);
  WriteObjects(0.025, 1min);
  const uint64_t sample_count = GetNetwork().GetCounter("repair.cold_memory_sampled");
  EXPECT_GT(sample_count, 0);
  EXPECT_LE(sample_count, cluster->GetNodes().size() * (1min / 10s));
}

}  // namespace
}  // namespace stripecache
