// The contract of a TLS stream, on a pair of TCP sockets.
#include "net/tls/tls_stream.h"

#include <poll.h>
#include <sys/socket.h>

#include "net/connection/socket.h"
#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

bool PollSocket(const FileDescriptor& socket, int16_t events, int timeout_ms) {
  pollfd entry{socket.Get(), events};
  return poll(&entry, 1, timeout_ms) == 1;
}

Result<size_t> WriteText(ByteStream& stream, std::string_view text) {
  iovec buffer{const_cast<char*>(text.data()), text.size()};
  return stream.WriteBytes({&buffer, 1}, {});
}

Result<std::string> ReadText(ByteStream& stream, size_t max_size) {
  std::string text(max_size, '\0');
  iovec buffer{text.data(), text.size()};
  ASSIGN_OR_RETURN(const size_t size, stream.ReadBytes({&buffer, 1}));
  return text.substr(0, size);
}

struct StreamPair {
  explicit StreamPair(TlsContexts& contexts, uint64_t max_records_per_key = kMaxRecordsPerTlsKey) {
    const Listener listener = *OpenListener(*ResolveAddress("127.0.0.1:0"));
    client_socket = *StartConnection(listener.address);
    CHECK(PollSocket(listener.socket, POLLIN, 60'000));
    server_socket = *AcceptConnection(listener.socket.Get());
    client = CreateTlsClientStream(client_socket.Get(), contexts, listener.address, {},
                                   max_records_per_key);
    server = CreateTlsServerStream(server_socket.Get(), contexts);
    CHECK(*WriteText(*client, "first") == 5);
    while (ReadText(*server, 5)->empty()) CHECK(ReadText(*client, 1)->empty());
  }

  FileDescriptor client_socket;
  FileDescriptor server_socket;
  std::unique_ptr<ByteStream> client;
  std::unique_ptr<ByteStream> server;
};

class TlsStreamTest : public testing::Test {
 protected:
  TlsContexts contexts;
  StreamPair pair{contexts, /*max_records_per_key=*/64};
};

// The reader acts only on events, and the keys change every 64 records.
TEST_F(TlsStreamTest, BytesArriveIntactWithRandomReadAndWriteSizes) {
  const std::string expected = MakeRandomBytes(24 * kMiB);
  std::mt19937 random(1);
  const auto draw_size = [&] { return 1 + random() % (size_t{1} << random() % 21); };
  std::string received;
  for (size_t offset = 0; received.size() < expected.size();) {
    std::vector<iovec> buffers;
    for (size_t start = offset; buffers.size() < 3 && start < expected.size();) {
      const size_t size = std::min(draw_size(), expected.size() - start);
      buffers.push_back({const_cast<char*>(&expected[start]), size});
      start += size;
    }
    offset += *pair.client->WriteBytes(buffers, {});
    const bool is_sent = offset == expected.size();
    if (PollSocket(pair.server_socket, POLLIN, is_sent ? 60'000 : 0)) {
      received += *ReadText(*pair.server, draw_size());
    } else {
      ASSERT_FALSE(is_sent) << "no event at offset " << received.size();
    }
    ASSERT_LE(received.size(), offset);
  }
  EXPECT_TRUE(received == expected);
  EXPECT_FALSE(PollSocket(pair.server_socket, POLLIN, 0));
  EXPECT_EQ(pair.client->GetAllocatedBytes() + pair.server->GetAllocatedBytes(), 0);
}

TEST_F(TlsStreamTest, ThresholdLessTheUndecodedBytesIsReached) {
  ASSERT_EQ(*WriteText(*pair.client, std::string(20'000, 'a')), 20'000);
  ASSERT_TRUE(PollSocket(pair.server_socket, POLLIN, 60'000));
  ASSERT_EQ(ReadText(*pair.server, 100)->size(), 100);
  SetReceiveThreshold(pair.server_socket.Get(), 19'900 - pair.server->GetUndecodedBytes());
  EXPECT_TRUE(PollSocket(pair.server_socket, POLLIN, 60'000));
}

TEST_F(TlsStreamTest, WriterMayReplaceTheBytesThatAShortWriteLeft) {
  const std::string first(64 * kMiB, 'a');
  const size_t first_size = *WriteText(*pair.client, first);
  ASSERT_LT(first_size, first.size());
  EXPECT_LT(pair.client->GetAllocatedBytes(), 64 * kKiB);
  const std::string second(kMiB, 'b');
  std::string received;
  for (size_t offset = 0; received.size() < first_size + second.size();) {
    offset += *WriteText(*pair.client, std::string_view(second).substr(offset));
    received += *ReadText(*pair.server, kMiB);
  }
  // The byte at the position of the short write was encrypted with its first value.
  EXPECT_EQ(received.find('b'), first_size + 1);
  EXPECT_EQ(received.rfind('a'), first_size);
}

TEST_F(TlsStreamTest, BothEndsExportTheSameBindingAndOtherConnectionsAnother) {
  const std::string binding = pair.client->GetChannelBinding();
  EXPECT_EQ(binding.size(), 32);
  EXPECT_EQ(pair.server->GetChannelBinding(), binding);
  EXPECT_NE(StreamPair(contexts).server->GetChannelBinding(), binding);
}

TEST_F(TlsStreamTest, ForgedRecordFailsAfterTheBytesBeforeIt) {
  ASSERT_EQ(*WriteText(*pair.client, "valid"), 5);
  const std::string record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x');
  ASSERT_EQ(send(pair.client_socket.Get(), record.data(), record.size(), 0), record.size());
  while (GetUnreadBytes(pair.server_socket.Get()) < 64) std::this_thread::yield();
  EXPECT_EQ(*ReadText(*pair.server, 100), "valid");
  EXPECT_TRUE(PollSocket(pair.server_socket, POLLIN, 0));
  EXPECT_THAT(ReadText(*pair.server, 100).GetStatus(),
              IsError(StatusCode::kCorrupt, "bad record mac"));
}

TEST_F(TlsStreamTest, OutputContinuesAfterTheEndOfTheInput) {
  pair.client->EndOutput();
  ASSERT_TRUE(PollSocket(pair.server_socket, POLLIN, 60'000));
  EXPECT_THAT(ReadText(*pair.server, 1).GetStatus(), IsError(StatusCode::kUnavailable, "closed"));
  EXPECT_EQ(*WriteText(*pair.server, "reply"), 5);
}

}  // namespace
}  // namespace stripecache
