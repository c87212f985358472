// Zero-copy sends must never deliver bytes that were written after the payload was released.
#include "net/connection/zero_copy.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "net/connection/socket.h"
#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

class ZeroCopyTest : public LoopbackTest {
 protected:
  void TearDown() override { munmap(pages, kLargeBytes); }

  Payload MakeZeroCopyPayload(size_t size) {
    std::memset(pages, 'a', size);
    const auto pin = std::make_shared<int>();
    owner = pin;
    return {{ByteSpan(pages, size)}, pin, reference_count};
  }

  // Leaves the chunk in the kernel, unread, with the server's pin released.
  std::unique_ptr<TestCall> SendChunkToPausedReader() {
    EXPECT_THAT(CallServer(), IsOk());
    ServePayload(MakeZeroCopyPayload(kChunkBytes));
    auto call = StartCall("payload");
    client->Poll();
    PollUntil({server.get()}, [&] { return owner.expired(); });
    return call;
  }

  static constexpr size_t kChunkBytes = 128 * kKiB;
  std::byte* const pages = static_cast<std::byte*>(
      mmap(nullptr, kLargeBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const std::shared_ptr<std::atomic<uint32_t>> reference_count =
      std::make_shared<std::atomic<uint32_t>>();
  std::weak_ptr<const void> owner;
};

TEST_F(ZeroCopyTest, PausedReaderGetsTheOldBytesAfterThePagesAreDiscardedAndReused) {
  const auto call = SendChunkToPausedReader();
  ASSERT_EQ(*reference_count, 1);
  madvise(pages, kChunkBytes, MADV_DONTNEED);
  std::memset(pages, 'b', kChunkBytes);
  ASSERT_THAT(WaitForCall(*call), IsOk());
  EXPECT_TRUE(call->sink->GetBytes() == std::string(kChunkBytes, 'a'));
}

TEST_F(ZeroCopyTest, ReferenceIsDroppedOnlyByARequestSentAfterTheChunkWasRead) {
  const auto call = SendChunkToPausedReader();
  ASSERT_THAT(CallServer(), IsOk());
  ASSERT_THAT(WaitForCall(*call), IsOk());
  EXPECT_EQ(*reference_count, 1);
  ASSERT_THAT(CallServer(), IsOk());
  EXPECT_EQ(*reference_count, 0);
}

TEST_F(ZeroCopyTest, ReferenceOutlivesTheConnection) {
  const auto call = SendChunkToPausedReader();
  server.reset();
  EXPECT_EQ(*reference_count, 1);
}

TEST_F(ZeroCopyTest, UploadLargerThanTheSocketBufferArrivesIntactAndIsAcknowledged) {
  StartClient({.use_transfer_threads = true});
  const std::string bytes = MakeRandomBytes(20 * kMiB + 3);
  const auto sent_byte_count = std::make_shared<std::atomic<uint64_t>>();
  const auto call = StartCall("", {{AsBytes(bytes).first(1001), AsBytes(bytes).subspan(1001)},
                                   nullptr,
                                   reference_count,
                                   sent_byte_count});
  for (int count = 0; count < 20; ++count) client->Poll();  // Fills the socket buffer.
  ASSERT_THAT(WaitForCall(*call), IsOk());
  EXPECT_TRUE(call->sink->GetBytes() == bytes);
  EXPECT_EQ(*reference_count, 0);
  EXPECT_EQ(*sent_byte_count, bytes.size());
}

TEST_F(ZeroCopyTest, CancelledUploadDoesNotAffectOtherCalls) {
  const auto other_call = StartCall("", MakePayload(std::string(16 * kMiB, 'x')));
  auto call = StartCall("", MakeZeroCopyPayload(kLargeBytes));
  for (int count = 0; count < 100; ++count) client->Poll();
  ASSERT_EQ(*reference_count, 1);
  call.reset();
  EXPECT_THAT(WaitForCall(*other_call), IsOk());
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 1);
}

TEST_F(ZeroCopyTest, SendToClosedSocketRaisesNoSignal) {
  const FileDescriptor socket = *StartConnection(address);
  shutdown(socket.Get(), SHUT_RDWR);
  const std::array vectors = {iovec{pages, kChunkBytes}};
  EXPECT_EQ(SendByReference(socket.Get(), vectors, /*has_more=*/false), -1);
  EXPECT_EQ(errno, EPIPE);
}

}  // namespace
}  // namespace stripecache
