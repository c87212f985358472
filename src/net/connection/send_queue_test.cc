#include "net/connection/send_queue.h"

#include <gtest/gtest.h>

#include "net/connection/frame.h"

namespace stripecache {
namespace {

class RecordingStream final : public ByteStream {
 public:
  Result<size_t> ReadBytes(std::span<iovec> /*buffers*/) override { return 0; }
  Result<size_t> DiscardBytes(size_t /*size*/) override { return 0; }
  Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions options) override {
    has_more_flags.push_back(options.has_more);
    return buffers.front().iov_len;
  }
  bool CanWriteByReference() const override { return false; }

  std::vector<bool> has_more_flags;
};

TEST(SendQueueTest, RejectsAcknowledgementOfUnsentBytes) {
  SendQueue queue;
  RecordingStream stream;
  queue.EnqueueFrame("12345");
  ASSERT_TRUE(queue.WriteToStream(stream, kKiB).IsOk());

  EXPECT_TRUE(queue.HandleAcknowledgement(5).IsOk());
  EXPECT_EQ(queue.HandleAcknowledgement(6).GetCode(), StatusCode::kCorrupt);
}

TEST(SendQueueTest, OnlyBackgroundNoticesWaitForTheNextMessage) {
  SendQueue queue;
  RecordingStream stream;
  const auto write_messages = [&](const std::vector<std::pair<uint64_t, bool>>& messages) {
    for (const auto& [call_id, is_background] : messages)
      ASSERT_TRUE(queue.EnqueueMessage(call_id, {.is_background = is_background}).IsOk());
    ASSERT_TRUE(queue.WriteToStream(stream, kKiB).IsOk());
  };
  write_messages({{kNoticeId, true}});
  write_messages({{1, true}, {kNoticeId, true}});
  write_messages({{kNoticeId, true}, {kNoticeId, true}});
  write_messages({{kNoticeId, false}});

  EXPECT_EQ(stream.has_more_flags, std::vector({true, false, true, false}));
}

}  // namespace
}  // namespace stripecache
