#include "node/data/data_service.h"

#include <gmock/gmock.h>

#include "node/data/upload_tracker.h"
#include "node/single_group_test_fixture.h"

namespace stripecache {
namespace {

using ::testing::ElementsAre;
using DataServiceTest = SingleGroupTest;

TEST_F(DataServiceTest, ReadAttachesOnlySelectedChunksAndCountsOnce) {
  const Record record = MakeValue();
  ASSERT_TRUE(SaveObject("key", record).IsOk());
  uint64_t hit_count = 0;
  for (uint8_t index = 0; index < kNodeCount; ++index) {
    const auto response = CallNode(index, ReadRequest{MakeHeader(index), "key", ChunkSelection()});
    EXPECT_EQ(response.reply.record->stripe, record.stripe);
    EXPECT_THAT(response.reply.held_chunks, ElementsAre(ChunkId{record.stripe.id, index}));
    EXPECT_EQ(response.payload, std::string(index < 4 ? 64 : 0, 'x'));
    EXPECT_EQ(CallNode(index, ReadRequest{MakeHeader(index), "key"}).payload, "");
    EXPECT_EQ(nodes[index]->GetStatistics().sent_bytes, response.payload.size());
    hit_count += nodes[index]->GetStatistics().read_counts[0];
  }
  EXPECT_EQ(hit_count, 1);
}

TEST_F(DataServiceTest, OlderEpochIsServedForReadsAndRejectedForWrites) {
  const GroupHeader header = MakeHeader(0);
  AdvanceEpoch();
  EXPECT_EQ(CallNode(0, ReadRequest{header, "key"}).reply.newer_configuration, configuration);
  EXPECT_EQ(CallNode(0, CommitRequest{header, "key", MakeValue()}).newer_configuration,
            configuration);
  EXPECT_EQ(GetStore(0).GetRecord(0, "key").kind, RecordKind::kNoRecord);
}

TEST_F(DataServiceTest, ReserveReturnsPreviousClockAndNeverLowersIt) {
  std::vector<uint64_t> previous;
  for (const uint64_t proposal : {7, 3, 9}) {
    previous.push_back(CallNode(0, ReserveRequest{MakeHeader(0), "key", {.counter = proposal}})
                           .reply.previous_clock.counter);
  }
  EXPECT_THAT(previous, ElementsAre(0, 7, 7));
}

TEST_F(DataServiceTest, ReadChunkServesRangeOfPendingChunk) {
  const std::string bytes = std::string(kBlockBytes, 'a') + std::string(64, 'b');
  const UploadRequest upload = MakeUpload(0, "key", MakeValue(bytes.size()), 2, bytes);
  ASSERT_TRUE(CallNode(0, upload, bytes).status.IsOk());
  const auto response = CallNode(0, ReadChunkRequest{0, "key", upload.chunk, kBlockBytes});
  EXPECT_EQ(response.payload, std::string(64, 'b'));
  EXPECT_EQ(response.reply.block_checksums, upload.block_checksums);
  for (const uint64_t offset : {uint64_t{1}, 2 * kBlockBytes}) {
    EXPECT_EQ(CallNode(0, ReadChunkRequest{0, "key", upload.chunk, offset}).status.GetCode(),
              StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(CallNode(0, ReadChunkRequest{999, "key", upload.chunk}).status.GetCode(),
            StatusCode::kNotFound);
}

TEST_F(DataServiceTest, UploadIsIdempotentAndRejectsSecondIndex) {
  const Record record = MakeValue();
  EXPECT_TRUE(UploadChunk(0, "key", record, 1).IsOk());
  EXPECT_TRUE(UploadChunk(0, "key", record, 1).IsOk());
  EXPECT_EQ(UploadChunk(0, "key", record, 2).GetCode(), StatusCode::kConflict);
  EXPECT_EQ(nodes[0]->GetStatistics().chunk_count, 1);
}

TEST_F(DataServiceTest, InvalidRequestsStoreNothing) {
  const UploadRequest upload = MakeUpload(0, "key", MakeValue(), 0, "expected");
  EXPECT_EQ(CallNode(0, upload, "modified").status.GetCode(), StatusCode::kCorrupt);
  EXPECT_EQ(CallNode(0, upload, "").status.GetCode(), StatusCode::kInvalidArgument);
  EXPECT_EQ(UploadChunk(0, "", MakeValue(), 0).GetCode(), StatusCode::kInvalidArgument);
  EXPECT_EQ(UploadChunk(0, "key", MakeValue(), 200).GetCode(), StatusCode::kInvalidArgument);
  for (const RecordKind kind : {RecordKind::kValue, RecordKind::kNoRecord, RecordKind{99}}) {
    EXPECT_EQ(
        CallNode(0, CommitRequest{MakeHeader(0), "key", {{.counter = 1}, kind}}).status.GetCode(),
        StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(nodes[0]->GetStatistics().used_bytes, 0);
}

TEST_F(DataServiceTest, FenceRejectsWritersButNotWriteBacks) {
  const Record record = MakeValue();
  GetStore(0).RaiseVersions(0, {.fence = record.version});
  const CommitRequest commit{MakeHeader(0), "key", record};
  EXPECT_EQ(UploadChunk(0, "key", record, 0).GetCode(), StatusCode::kFenced);
  EXPECT_EQ(CallNode(0, commit).status.GetCode(), StatusCode::kFenced);
  EXPECT_TRUE(CallNode(0, WriteBackRequest{MakeHeader(0), "key", record}).status.IsOk());
  EXPECT_TRUE(CallNode(0, commit).status.IsOk());
}

TEST_F(DataServiceTest, UploadFailsIfFenceOrEpochAdvancesDuringTransfer) {
  network.GetOptions().max_piece_bytes = 1;
  network.GetOptions().piece_interval = 1ms;
  const Record record = MakeValue();
  Handle timer = writer.StartTimer(10ms, [&] {
    EXPECT_EQ(nodes[0]->GetUploads().GetOldestUploadVersion(0), record.version);
    GetStore(0).RaiseVersions(0, {.fence = record.version});
  });
  EXPECT_EQ(UploadChunk(0, "key", record, 0).GetCode(), StatusCode::kFenced);
  timer = writer.StartTimer(10ms, [&] { AdvanceEpoch(); });
  EXPECT_EQ(UploadChunk(0, "key", MakeValue(), 0).GetCode(), StatusCode::kStaleEpoch);
  EXPECT_EQ(nodes[0]->GetStatistics().used_bytes, 0);
  EXPECT_FALSE(nodes[0]->GetUploads().GetOldestUploadVersion(0));
}

TEST_F(DataServiceTest, AbandonFreesOnlyNamedStripeAboveFence) {
  const Record saved = MakeValue();
  const Record abandoned = MakeValue();
  ASSERT_TRUE(SaveObject("key", saved).IsOk());
  ASSERT_TRUE(UploadChunk(0, "key", abandoned, 0).IsOk());
  CallNode(0, AbandonNotice{0, "key", abandoned.stripe.id});
  GetStore(0).RaiseVersions(0, {.fence = saved.version});
  CallNode(0, AbandonNotice{0, "key", saved.stripe.id});
  EXPECT_THAT(CallNode(0, ReadRequest{MakeHeader(0), "key"}).reply.held_chunks,
              ElementsAre(ChunkId{saved.stripe.id, 0}));
}

TEST_F(DataServiceTest, CorruptionNoticeDiscardsOnlyCorruptChunk) {
  const Record record = MakeValue();
  const ChunkId id{record.stripe.id, 0};
  ASSERT_TRUE(SaveObject("key", record).IsOk());
  CallNode(0, CorruptChunkNotice{0, "key", id});
  ASSERT_TRUE(GetStore(0).GetChunkStore().PinChunk(0, "key", id));
  GetStore(0).GetChunkStore().PinChunk(0, "key", id)->segments[0][0] = std::byte{0};
  CallNode(0, CorruptChunkNotice{0, "key", id});
  EXPECT_FALSE(GetStore(0).GetChunkStore().PinChunk(0, "key", id));
  EXPECT_TRUE(GetStore(0).GetRecord(0, "key").IsValue());
}

TEST_F(DataServiceTest, ListPagesThroughPrefixIncludingPrefixItself) {
  std::vector<std::string> expected = {"b"};
  while (expected.size() < 2 * kMaxListedKeyCount)
    expected.push_back(fmt::format("b{:04}", expected.size()));
  for (const std::string& key : expected)
    ASSERT_TRUE(GetStore(0).MergeRecord(0, key, MakeValue()).IsOk());
  for (const char* key : {"a", "c"}) ASSERT_TRUE(SaveObject(key, MakeValue()).IsOk());
  ASSERT_TRUE(UploadChunk(0, "b-pending", MakeValue(), 0).IsOk());
  std::vector<std::string> listed;
  ListReply reply;
  do {
    reply = CallNode(0, ListRequest{MakeHeader(0), "b", listed.empty() ? "" : listed.back()}).reply;
    for (const ListedKey& key : reply.keys) listed.push_back(key.key);
  } while (reply.has_more);
  EXPECT_EQ(listed, expected);
}

}  // namespace
}  // namespace stripecache
