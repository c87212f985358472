#include "node/eviction/access_tracker.h"

#include <deque>

#include "node/single_group_test_fixture.h"

namespace stripecache {
namespace {

class AccessTrackerTest : public SingleGroupTest {
 protected:
  AccessTracker& CreateTracker() {
    NodeContext& context = nodes[0]->GetContext();
    return trackers_.emplace_back(context.environment, context.self, context.groups, context.store);
  }

  AccessTracker& RestoreTracker(std::string_view snapshot) {
    AccessTracker& tracker = CreateTracker();
    ByteReader reader(snapshot);
    EXPECT_TRUE(tracker.RestoreSnapshot(reader));
    EXPECT_EQ(reader.GetRemainingSize(), 0);
    return tracker;
  }

  static std::string EncodeSnapshot(const AccessTracker& tracker) {
    ByteWriter writer;
    tracker.WriteSnapshot(writer);
    return writer.TakeBytes();
  }

 private:
  std::deque<AccessTracker> trackers_;
};

TEST_F(AccessTrackerTest, ObjectsInUseKeepTheirRankOfARepairAcrossAReload) {
  ASSERT_TRUE(SaveObject("key", MakeValue()).IsOk());
  AccessTracker& tracker = CreateTracker();
  for (int count = 0; count < 2; ++count) tracker.RecordRead(0, "key");
  const Entry entry = *GetStore(0).FindEntry(0, "key");
  const double usual_rank = tracker.ComputeEvictionRank(entry);
  tracker.RecordRepair();
  const double repair_rank = tracker.ComputeEvictionRank(entry);
  ASSERT_GT(repair_rank, usual_rank);
  EXPECT_EQ(RestoreTracker(EncodeSnapshot(tracker)).ComputeEvictionRank(entry), repair_rank);
}

TEST(EvictionPolicySnapshotTest, ReloadStartsNoBurst) {
  // Every second new value is read.
  const std::vector<EvictionPolicy::Sample> samples(1);
  double turnovers = 0;
  const auto run_interval = [&](EvictionPolicy& policy, bool is_read) {
    policy.RecordNewValue(0, 1);
    if (is_read) policy.RecordHit("key", {});
    ASSERT_TRUE(policy.SetClock(turnovers += 1 / kTicksPerTurnover));
    policy.UpdateModel(samples);
  };
  EvictionPolicy policy;
  for (int index = 0; index < 20; ++index) run_interval(policy, /*is_read=*/index % 2 == 1);
  ASSERT_FALSE(policy.IsInBurst());
  Result<EvictionPolicy> successor = Deserialize<EvictionPolicy>(Serialize(policy));
  ASSERT_TRUE(successor.IsOk());
  run_interval(*successor, /*is_read=*/false);
  EXPECT_FALSE(successor->IsInBurst());
}

}  // namespace
}  // namespace stripecache
