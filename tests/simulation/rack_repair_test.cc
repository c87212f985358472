// The control messages of a rack's repair. See journal/rack-repair.md.

#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

class RackRepairTest : public FullCacheFixture {
 protected:
  struct Repair {
    Duration time{0};  // From the first replacement to full redundancy.
    uint64_t max_changes_per_second = 0;
    uint64_t survey_count = 0;
  };

  // Each of the 10 racks has one or two members of each group.
  void SetUp() override {
    group_count = 128;
    StartCluster(0.7, 40, 10);
  }

  uint64_t CountChanges() { return GetNetwork().GetCounter("controller.change_proposed"); }

  Repair MeasureRepair() {
    EXPECT_TRUE(GetNetwork().RunUntil([&] { return CountChanges() > 0; }));
    const uint64_t initial_survey_count = GetNetwork().GetCounter("repair.survey");
    Repair repair;
    for (uint64_t change_count = 0; repair.time < 10min; repair.time += 1s) {
      if (repair.time % 5s == 0s && ListKeysBelow(3).empty()) break;
      GetNetwork().RunFor(1s);
      const uint64_t previous_count = std::exchange(change_count, CountChanges());
      repair.max_changes_per_second =
          std::max(repair.max_changes_per_second, change_count - previous_count);
    }
    repair.survey_count = GetNetwork().GetCounter("repair.survey") - initial_survey_count;
    return repair;
  }
};

TEST_F(RackRepairTest, SpreadsReplacementsAndSurveysRarely) {
  PauseRacks(0, 1);
  const Repair repair = MeasureRepair();
  EXPECT_LE(repair.time, 240s);
  EXPECT_LE(repair.max_changes_per_second, group_count / 8);
  EXPECT_LE(repair.survey_count, group_count * (repair.time / 7s));
}

TEST_F(RackRepairTest, ReplacesAtOnceWhereNoRedundancyRemains) {
  PauseRacks(0, 3);
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return CountChanges() > 0; }));
  GetNetwork().RunFor(4s);
  EXPECT_GE(CountChanges(), group_count);
}

}  // namespace
}  // namespace stripecache
