// Surveys and checkpoints of a large group in which little changes.
#include <map>

#include "node/maintenance/maintenance_service.h"
#include "node/maintenance/maintenance_test_fixture.h"

namespace stripecache {
namespace {

class IncrementalMaintenanceTest : public MaintenanceTest {
 protected:
  void SetUp() override {
    options.maintenance.page_key_count = 300;
    StartNodes(kMemberCount);
    objects = SaveObjects(1500);
    StoreRecord("deleted", {ReserveVersion(), RecordKind::kDeleted});  // Causes a checkpoint.
    network.RunFor(1min);
    network.SetMessageFilter([this](const SentMessage& message) {
      if (!message.is_reply) ++request_counts[message.request_type];
      return MessageFault();
    });
  }

  std::vector<TestObject> objects;
  std::map<uint16_t, size_t> request_counts;
};

TEST_F(IncrementalMaintenanceTest, CompleteSetCausesNoSurvey) {
  SaveObject("new");
  network.RunFor(1min);
  EXPECT_EQ(request_counts[InventoryRequest::kType], 0);
  EXPECT_EQ(nodes[0]->GetMaintenance().GetRedundancy().min_redundancy, 3);
}

TEST_F(IncrementalMaintenanceTest, SurveysOnlyKeysWithMissingOrMisplacedChunks) {
  GetStore(FindNode(objects[7], 2))
      .GetChunkStore()
      .FreeChunk(0, objects[7].key, objects[7].GetChunkId(2));
  const TestObject displaced = ReserveObject("displaced");
  for (size_t index = 0; index < 7; ++index) {
    ASSERT_TRUE(UploadChunk(displaced, index, FindNode(displaced, index == 0 ? 9 : index)).IsOk());
  }
  StoreRecord(displaced.key, displaced.record);
  network.RunFor(1min);
  EXPECT_TRUE(IsInPosition(objects[7]));
  EXPECT_TRUE(IsInPosition(displaced));
  EXPECT_FALSE(HoldsChunk(FindNode(displaced, 9), displaced, 0));
  EXPECT_LE(request_counts[InventoryRequest::kType], 2 * kMemberCount);
}

TEST_F(IncrementalMaintenanceTest, CheckpointReadsOnlyRangesWithGarbage) {
  StoreRecord(objects[7].key, {ReserveVersion(), RecordKind::kDeleted}, 0, 10);
  UploadObject("key999/abandoned");
  network.RunFor(1min);
  for (size_t node = 0; node < kMemberCount; ++node) {
    EXPECT_EQ(GetStore(node).GetRecord(0, objects[7].key).kind, RecordKind::kNoRecord);
    EXPECT_EQ(GetStore(node).GetSummary(0).unreferenced_chunk_count, 0);
  }
  // One checkpoint of the whole group has 10 pages.
  EXPECT_LT(request_counts[CollectRequest::kType], 6 * kMemberCount);
}

}  // namespace
}  // namespace stripecache
