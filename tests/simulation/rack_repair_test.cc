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

}  // namespace
}  // namespace stripecache
