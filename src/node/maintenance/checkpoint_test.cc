#include <map>

#include "node/maintenance/maintenance_test_fixture.h"

namespace stripecache {
namespace {

class CheckpointTest : public MaintenanceTest {
 protected:
  size_t CountMembersWith(const std::string& key, RecordKind kind) {
    size_t count = 0;
    for (size_t node = 0; node < kMemberCount; ++node) {
      count += GetStore(node).GetRecord(0, key).kind == kind ? 1 : 0;
    }
    return count;
  }

  Record MakeDeletion() { return {ReserveVersion(), RecordKind::kDeleted}; }
};

TEST_F(CheckpointTest, DropsTombstonesAndUnreferencedChunksAndKeepsValues) {
  StartNodes();
  const TestObject kept = SaveObject("kept");
  SaveObject("overwritten");
  const TestObject overwriting = SaveObject("overwritten");
  UploadObject("abandoned");
  UploadObject("kept");
  SaveObject("deleted");
  StoreRecord("deleted", MakeDeletion(), 3, 13);
  const TestObject evicted = SaveObject("evicted");
  StoreRecord("evicted", MakeEvictionRecord(evicted.record.version, RecordKind::kEvicted), 7, 8);
  network.RunFor(30s);

  uint64_t chunk_count = 0;
  for (size_t node = 0; node < kMemberCount; ++node) {
    chunk_count += GetStore(node).GetSummary(0).chunk_count;
  }
  EXPECT_EQ(chunk_count, 14);
  EXPECT_TRUE(IsInPosition(kept));
  EXPECT_TRUE(IsInPosition(overwriting));
  EXPECT_EQ(CountMembersWith("deleted", RecordKind::kNoRecord), kMemberCount);
  EXPECT_EQ(CountMembersWith("evicted", RecordKind::kNoRecord), kMemberCount);
}

TEST_F(CheckpointTest, DropsUnreservedChunkOfANodeThatHasLostItsClock) {
  StartNodes();
  TestObject abandoned = ReserveObject("abandoned");
  abandoned.record.version.counter += 5;
  ASSERT_TRUE(UploadChunk(abandoned, 0, 1).IsOk());
  GetStore(1).DiscardRecords(0);
  GetStore(1).RaiseVersions(0, GetStore(2).GetVersions(0));
  ASSERT_TRUE(HoldsChunk(1, abandoned, 0));

  network.RunFor(120s);
  EXPECT_FALSE(HoldsChunk(1, abandoned, 0));
}

TEST_F(CheckpointTest, MergesPagesOfRecordsThatSingleMembersHave) {
  options.maintenance.page_key_count = 2;
  StartNodes();
  std::vector<TestObject> objects;
  for (size_t index = 0; index < 60; ++index) {
    objects.push_back(UploadObject(fmt::format("key{}", index)));
    const size_t node = index < 40 ? 5 : index % kMemberCount;
    StoreRecord(objects.back().key, objects.back().record, node, node + 1);
  }
  StoreRecord("deleted", MakeDeletion());
  network.RunFor(30s);
  EXPECT_EQ(CountMembersWith("deleted", RecordKind::kNoRecord), kMemberCount);
  for (const TestObject& object : objects) {
    EXPECT_EQ(CountMembersWith(object.key, RecordKind::kValue), kMemberCount);
    EXPECT_TRUE(IsInPosition(object));
  }
}

TEST_F(CheckpointTest, DropsNothingUntilEveryMemberAnswers) {
  StartNodes();
  SaveObject("key");
  processes[15]->Pause();
  StoreRecord("key", MakeDeletion(), 0, 10);
  network.RunFor(40s);
  EXPECT_EQ(CountMembersWith("key", RecordKind::kDeleted), 15);
  processes[15]->Resume();
  network.RunFor(20s);
  EXPECT_EQ(CountMembersWith("key", RecordKind::kNoRecord), kMemberCount);
}

TEST_F(CheckpointTest, MergeFreesSupersededChunksOnlyWithAQuorum) {
  StartNodes();
  const TestObject object = SaveObject("key", 1000, /*k=*/13);
  const size_t quorum_size = configuration.current.quorum_size;
  for (size_t node = quorum_size - 1; node < kMemberCount; ++node) processes[node]->Pause();
  StoreRecord("key", MakeDeletion(), 0, quorum_size - 1);
  network.RunFor(40s);
  EXPECT_EQ(GetStore(1).GetSummary(0).chunk_count, 1);

  // As after a state transfer, the member has the record but has received no SavedNotice.
  StoreRecord(object.key, GetStore(0).GetRecord(0, object.key), quorum_size - 1, quorum_size);
  processes[quorum_size - 1]->Resume();
  network.RunFor(40s);
  for (size_t node = 0; node < quorum_size; ++node) {
    EXPECT_EQ(GetStore(node).GetSummary(0).chunk_count, 0) << node;
  }
  EXPECT_EQ(CountMembersWith("key", RecordKind::kDeleted), quorum_size);
}

TEST_F(CheckpointTest, KeepsTombstoneThatAppearsAfterTheMerge) {
  StartNodes();
  const TestObject object = SaveObject("key");
  StoreRecord("other", MakeDeletion());
  bool is_dropping = false;
  network.SetMessageFilter([&](const SentMessage& message) {
    is_dropping |= message.IsRequest<DropRequest>() &&
                   Deserialize<DropRequest>(message.body)->floor > object.record.version;
    return MessageFault();
  });
  ASSERT_TRUE(network.RunUntil([&] { return is_dropping; }));
  StoreRecord("key", MakeEvictionRecord(object.record.version, RecordKind::kEvicted), 4, 5);
  network.RunFor(100ms);
  EXPECT_GT(GetStore(4).GetVersions(0).floor, object.record.version);
  EXPECT_EQ(GetStore(4).GetRecord(0, "key").kind, RecordKind::kEvicted);
}

TEST_F(CheckpointTest, DelayedInstallDoesNotRestoreDeletedValue) {
  StartNodes();
  StoreRecord("key", UploadObject("key").record, 0, 1);
  network.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<InstallRecordsRequest>()};
  });
  ASSERT_TRUE(network.RunUntil([&] { return network.GetCounter("checkpoint.aborted") > 0; }));
  network.SetMessageFilter(nullptr);
  StoreRecord("key", MakeDeletion());
  network.RunFor(40s);
  network.ReleaseHeldMessages();
  network.RunFor(100ms);
  EXPECT_EQ(network.GetCounter("checkpoint.install_below_floor"), 15);
  EXPECT_EQ(CountMembersWith("key", RecordKind::kNoRecord), kMemberCount);
}

TEST_F(CheckpointTest, FencesStalledWriterButNotSlowUpload) {
  StartNodes();
  const TestObject stalled = UploadObject("stalled");
  const TestObject slow = ReserveObject("slow");
  ASSERT_TRUE(UploadChunk(slow, 0, 1).IsOk());
  network.SetMessageFilter([](const SentMessage&) {
    return MessageFault{.max_piece_bytes = 1, .piece_interval = 400ms};
  });
  const TimePoint start = network.GetTime();
  EXPECT_TRUE(UploadChunk(slow, 1, 2).IsOk());
  EXPECT_GT(network.GetTime() - start, 90s);
  EXPECT_TRUE(HoldsChunk(1, slow, 0));

  const auto commit_object = [&](const TestObject& object) {
    const CommitRequest request{MakeHeader(3), object.key, object.record};
    return client.CallAndWait(GetMember(3).address, request).status.GetCode();
  };
  EXPECT_EQ(commit_object(slow), StatusCode::kOk);
  EXPECT_EQ(commit_object(stalled), StatusCode::kFenced);
}

TEST_F(CheckpointTest, TrafficIsProportionalToChanges) {
  StartNodes();
  SaveObjects(500);
  network.RunFor(60s);
  std::map<uint16_t, uint64_t> bytes_by_type;
  network.SetMessageFilter([&](const SentMessage& message) {
    bytes_by_type[message.request_type] += message.body.size();
    return MessageFault();
  });
  network.RunFor(60s);
  EXPECT_EQ(bytes_by_type.size(), 1);
  EXPECT_LT(bytes_by_type[ProbeRequest::kType], 10 * kMemberCount * 120);
  EXPECT_EQ(network.GetCounter("repair.takeover"), 0);

  StoreRecord("key7", MakeDeletion());
  network.RunFor(30s);
  EXPECT_EQ(CountMembersWith("key7", RecordKind::kNoRecord), kMemberCount);
  EXPECT_LT(bytes_by_type[CollectRequest::kType] + bytes_by_type[InstallRecordsRequest::kType] +
                bytes_by_type[DropRequest::kType],
            kMemberCount * 1000);
}

}  // namespace
}  // namespace stripecache
