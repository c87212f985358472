#include "net/connection/send_queue.h"

#include <gtest/gtest.h>

#include "net/connection/frame.h"

namespace stripecache {
namespace {

// Acknowledges each write before it returns, as a reading thread can.
class AcknowledgingStream final : public ByteStream {
 public:
  explicit AcknowledgingStream(SendQueue& queue) : queue_(queue) {}

  Result<size_t> ReadBytes(std::span<iovec> /*buffers*/) override { return 0; }
  Result<size_t> DiscardBytes(size_t /*size*/) override { return 0; }
  Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions /*options*/) override {
    RETURN_IF_ERROR(queue_.HandleAcknowledgement(buffers.front().iov_len));
    return buffers.front().iov_len;
  }
  bool CanWriteByReference() const override { return false; }

 private:
  SendQueue& queue_;
};

TEST(SendQueueTest, AcceptsAcknowledgementOfWriteInProgressButNotOfUnsentBytes) {
  SendQueue queue;
  AcknowledgingStream stream(queue);
  queue.EnqueueFrame("12345");

  EXPECT_TRUE(queue.WriteToStream(stream, 100, nullptr).IsOk());
  EXPECT_EQ(queue.HandleAcknowledgement(6).GetCode(), StatusCode::kCorrupt);
}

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

TEST(SendQueueTest, OnlyBackgroundNoticesWaitForTheNextMessage) {
  SendQueue queue;
  RecordingStream stream;
  const auto write_messages = [&](const std::vector<std::pair<uint64_t, bool>>& messages) {
    for (const auto& [call_id, is_background] : messages)
      ASSERT_TRUE(queue.EnqueueMessage(call_id, {.is_background = is_background}).IsOk());
    ASSERT_TRUE(queue.WriteToStream(stream, kKiB, nullptr).IsOk());
  };
  write_messages({{kNoticeId, true}});
  write_messages({{1, true}, {kNoticeId, true}});
  write_messages({{kNoticeId, true}, {kNoticeId, true}});
  write_messages({{kNoticeId, false}});

  EXPECT_EQ(stream.has_more_flags, std::vector({true, false, true, false}));
}

}  // namespace
}  // namespace stripecache
