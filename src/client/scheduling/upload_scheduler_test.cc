#include "client/client_test_fixture.h"

namespace stripecache {
namespace {

class UploadSchedulerTest : public ClientTest {
 protected:
  static constexpr uint64_t kLinkRate = 2'000'000;

  UploadSchedulerTest() {
    writer_.process.SetLink({.bytes_per_second = kLinkRate, .buffer_bytes = kMiB});
  }

  WriteOperation& StartSet(const std::string& key, const std::string& value) {
    writes_.emplace_back(writer_.GetContext(), Write{key, Segments{AsBytes(value)}}).Start();
    return writes_.back();
  }

  void ExpectSaved(WriteOperation& write) {
    ASSERT_TRUE(network_.RunUntil([&] { return write.IsDone(); }, 10min));
    EXPECT_EQ(write.TakeOutcome().GetStatus().GetMessage(), "");
  }

  SimulatedClient& writer_ = cluster_.AddClient();
  const std::string value_ = MakeValue(kLargeSize);
  std::deque<WriteOperation> writes_;
};

TEST_F(UploadSchedulerTest, QueueLongerThanTheTimeoutFillsTheLinkWithoutWaste) {
  constexpr int kSetCount = 8;
  constexpr double kCodedBytes = 1.3 * kSetCount * kLargeSize;
  const TimePoint start_time = network_.GetTime();
  for (int index = 0; index < kSetCount; ++index) StartSet(kKey + std::string(index, 'x'), value_);
  for (WriteOperation& write : writes_) ExpectSaved(write);
  EXPECT_LT(ToSeconds(network_.GetTime() - start_time), kCodedBytes / kLinkRate / 0.9);
  EXPECT_LT(writer_.process.GetOutgoingLink().GetByteCount(), 1.03 * kCodedBytes);
  EXPECT_EQ(ReadValue(client_, value_), "hit");
}

TEST_F(UploadSchedulerTest, SmallSetPassesALargeOne) {
  const std::string small_value = MakeValue(kSmallSize);
  WriteOperation& large = StartSet("large", value_);
  network_.RunFor(100ms);
  ExpectSaved(StartSet("small", small_value));
  EXPECT_FALSE(large.IsDone());
  ExpectSaved(large);
}

TEST_F(UploadSchedulerTest, StartedSetSurvivesALongBatchOfSmallerOnes) {
  static const std::string small_value = MakeValue(100);  // The unfinished sets outlive this body.
  WriteOperation& large = StartSet("large", value_);
  network_.RunFor(100ms);
  network_.SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.extra_delay = message.IsRequest<ReserveRequest>() ? 500ms : 0ms};
  });
  for (int index = 0; index < 3000; ++index) StartSet(fmt::format("small/{}", index), small_value);
  ExpectSaved(large);
}

TEST_F(UploadSchedulerTest, RefusesAValueThatChangesAfterItsEncoding) {
  const std::string old_value = StoreValue(kSmallSize);
  std::string value = value_;
  WriteOperation& write = StartSet(kKey, value);
  network_.RunFor(500ms);
  value.back() ^= 1;
  ASSERT_TRUE(network_.RunUntil([&] { return write.IsDone(); }));
  EXPECT_EQ(write.TakeOutcome().GetStatus().GetMessage(),
            "the write was refused: the bytes of the value changed during the set");
  EXPECT_EQ(ReadValue(client_, old_value), "hit");
}

TEST_F(UploadSchedulerTest, SparesReplaceHoldersThatFailBetweenParts) {
  WriteOperation& write = StartSet(kKey, value_);
  network_.RunFor(1s);
  GetMember(0).Pause();
  GetMember(1).Pause();
  GetMember(11).Crash();
  ExpectSaved(write);
  EXPECT_EQ(LocateChunks().chunks.size(), 13);
  EXPECT_EQ(ReadValue(client_, value_), "hit");
}

TEST_F(UploadSchedulerTest, DuplicatedAndCorruptPartsNeverDamageAChunk) {
  int part_count = 0;
  network_.SetMessageFilter([&](const SentMessage& message) {
    if (!message.IsRequest<UploadRequest>()) return MessageFault();
    if (++part_count % 40 == 0) return MessageFault{.corrupt_offset = 5};
    return MessageFault{.duplicate_delay = part_count * 1ms};
  });
  ExpectSaved(StartSet(kKey, value_));
  network_.SetMessageFilter(nullptr);
  EXPECT_GT(network_.GetCounter("data.upload_corrupt"), 0);
  EXPECT_EQ(ReadValue(client_, value_), "hit");
  EXPECT_EQ(network_.GetCounter("get.corrupt_chunk"), 0);
}

TEST_F(UploadSchedulerTest, NodesDiscardThePartsOfACrashedWriter) {
  StartSet(kKey, value_);
  network_.RunFor(2s);
  writer_.process.Crash();
  network_.RunFor(20s);
  EXPECT_EQ(network_.GetCounter("data.partial_chunk_expired"), 13);
}

}  // namespace
}  // namespace stripecache
