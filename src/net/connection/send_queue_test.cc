#include "net/connection/send_queue.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace stripecache
