// The reason for a miss, after a checkpoint has dropped the key's tombstone.

#include <gmock/gmock.h>

#include "client/read/inspect_operation.h"
#include "simulation/scripted_test_fixture.h"

namespace stripecache {
namespace {

class MissReasonTest : public ScriptedTestFixture {
 protected:
  Inspection InspectKey(const std::string& key = kKey) {
    std::optional<Result<Inspection>> inspection;
    InspectOperation operation(client->GetContext(), key);
    operation.Start([&](Result<Inspection> outcome) { inspection = std::move(outcome); });
    WaitUntil([&] { return inspection.has_value(); });
    CHECK(inspection->IsOk());
    return **inspection;
  }

  void WaitForCheckpoint() {
    WaitUntil([&] {
      return std::ranges::all_of(cluster->GetNodes(), [](const SimulatedNode& node) {
        return node.GetStore().GetSummary(0).tombstone_count == 0 &&
               GetRecord(&node).kind == RecordKind::kNoRecord;
      });
    });
  }

  void ExpireValue() {
    ASSERT_EQ(FinishWrite(StartWrite("v2", {.time_to_live = 1s})), StatusCode::kOk);
    GetNetwork().RunFor(1s);
    WaitForCheckpoint();
  }

  void FillCache(int object_count) {
    const std::string value(64 * kKiB, 'x');
    for (int index = 0; index < object_count; ++index) {
      const Write write{fmt::format("filler/{}", index), Segments{AsBytes(value)}};
      ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, write).IsOk());
    }
  }
};

TEST_F(MissReasonTest, LatestRemovalIsTheReasonAfterTenMinutes) {
  StartCluster(/*slot_count=*/5);
  ExpireValue();
  EXPECT_EQ(InspectKey().miss_reason, "expired");
  ASSERT_EQ(SetValue("v3"), StatusCode::kOk);
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  GetNetwork().RunFor(10min);
  const Inspection inspection = InspectKey();
  EXPECT_FALSE(inspection.has_tombstone);
  EXPECT_EQ(inspection.miss_reason, "deleted");
  EXPECT_THAT(inspection.time_since_removal,
              testing::Optional(testing::AllOf(testing::Ge(599s), testing::Le(602s))));
  EXPECT_EQ(InspectKey("other").miss_reason, "no_record");
  EXPECT_GT(InspectKey("other").history_duration, 10min);
}

TEST_F(MissReasonTest, EvictionHasItsCause) {
  options.node.memory_bytes = 4 * kMiB;
  StartCluster(/*slot_count=*/5, /*node_count=*/5);
  FillCache(300);
  GetNetwork().RunFor(1min);
  int evicted_count = 0;
  for (int index = 0; index < 300; ++index) {
    const Inspection inspection = InspectKey(fmt::format("filler/{}", index));
    if (inspection.info) continue;
    ++evicted_count;
    EXPECT_FALSE(inspection.has_tombstone);
    EXPECT_EQ(inspection.miss_reason, "evicted");
    EXPECT_EQ(inspection.eviction_cause, "writes");
  }
  EXPECT_GT(evicted_count, 50);
}

TEST_F(MissReasonTest, ForgottenRemovalIsOlderThanTheHistory) {
  options.node.memory_bytes = 2 * kMiB;
  StartCluster(/*slot_count=*/3, /*node_count=*/3);
  GetNetwork().RunFor(1min);
  ExpireValue();
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(
        cluster->RunOperation<WriteOperation>(*client, Write{std::to_string(index)}).IsOk());
  }
  const Inspection inspection = InspectKey();
  EXPECT_EQ(inspection.miss_reason, "no_record");
  EXPECT_LT(inspection.history_duration, 5s);
}

TEST_F(MissReasonTest, MemberThatReturnsToItsGroupHasNoOutdatedReason) {
  StartCluster();
  ExpireValue();
  DrainMember(members[0]);
  ExpectConvergence();
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  WaitForCheckpoint();
  EXPECT_EQ(members[0]->GetStore().GetRemovalHistory().FindRemoval(0, kKey).kind,
            RecordKind::kNoRecord);
}

TEST_F(MissReasonTest, MemberThatHasMissedADeleteSuppliesNoReason) {
  StartCluster();
  ExpireValue();
  SimulatedNode& outdated = *members[0];
  const Version floor = GetVersions(&outdated).floor;
  ASSERT_EQ(DeleteKey(), StatusCode::kOk);
  WaitForCheckpoint();
  // The member answers as it would have before the delete, and the others have forgotten the key.
  for (SimulatedNode* node : members) node->GetStore().GetRemovalHistory().ForgetGroup(0);
  Dispatcher dispatcher;
  dispatcher.RegisterHandler<ReadRequest>([&](const ReadRequest&, const auto& responder) {
    responder.SendReply(
        {.record = Record{floor}, .removal = Removal{RecordKind::kExpired, {}, 1s}});
  });
  outdated.process->ServeRequests(dispatcher);
  EXPECT_EQ(InspectKey().miss_reason, "no_record");
}

}  // namespace
}  // namespace stripecache
