// Messages, payloads, cancellation, backpressure and malformed input on real sockets.
#include <sys/socket.h>

#include <cstring>

#include "net/auth/handshake.h"
#include "net/connection/send_queue.h"
#include "net/connection/socket.h"
#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

using testing::HasSubstr;

class ConnectionTest : public LoopbackTest {
 protected:
  FileDescriptor SendRawBytes(std::string_view bytes) {
    FileDescriptor socket = *StartConnection(address);
    PollUntil([&] {
      const ssize_t size = send(socket.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (size > 0) bytes.remove_prefix(size);
      return bytes.empty() || (size < 0 && errno != EAGAIN);
    });
    return socket;
  }

  std::string ReadUntilClosed(const FileDescriptor& socket) {
    std::string output;
    PollUntil([&] {
      std::array<char, 4096> buffer{};
      const ssize_t size = recv(socket.Get(), buffer.data(), buffer.size(), 0);
      if (size > 0) output.append(buffer.data(), size);
      return size == 0 || (size < 0 && errno != EAGAIN);
    });
    return output;
  }

  static std::string EncodeRequest(uint64_t call_id, std::string_view body, uint64_t payload_size) {
    std::string frame;
    AppendMessageFrame(frame, call_id, 1, body, payload_size);
    return frame;
  }

  // Makes the server receive each payload, and record how that ends.
  void RecordUploadStatus() {
    handler = [this](const IncomingMessage& request, const auto&) {
      return PayloadReceiver{std::make_shared<StringSink>(request.payload_size),
                             [this](const Status& status) { upload_status = status; }};
    };
  }

  const std::string hello = Handshake().StartClient({});
  std::optional<Status> upload_status;
};

TEST_F(ConnectionTest, ConcurrentPayloadsOfAnySizeArriveIntact) {
  const std::vector<size_t> sizes = {0, 1, 15, 16, 32 * kKiB, 256 * kKiB + 1, kMiB, 5 * kMiB + 7};
  std::vector<std::unique_ptr<TestCall>> calls;
  calls.reserve(sizes.size());
  for (const size_t size : sizes) {
    calls.push_back(StartCall(MakeRandomBytes(size), MakePayload(MakeRandomBytes(size, size))));
  }
  for (size_t index = 0; index < sizes.size(); ++index) {
    ASSERT_THAT(WaitForCall(*calls[index]), IsOk());
    EXPECT_TRUE(calls[index]->body == MakeRandomBytes(sizes[index]));
    EXPECT_TRUE(calls[index]->sink->GetBytes() == MakeRandomBytes(sizes[index], sizes[index]));
  }
  EXPECT_EQ(server->GetConnectionCount(), 2);
  EXPECT_LT(server->GetBufferedBytes(), 2 * kKiB);
}

TEST_F(ConnectionTest, SendsMoreSegmentsThanOneSystemCallTakes) {
  const std::string bytes = MakeRandomBytes(50'000);
  Payload payload;
  for (size_t offset = 0; offset < bytes.size(); offset += 10) {
    payload.segments.push_back(AsBytes(bytes).subspan(offset, 10));
    payload.segments.emplace_back();
  }
  const auto call = StartCall("", payload);
  ASSERT_THAT(WaitForCall(*call), IsOk());
  EXPECT_EQ(call->sink->GetBytes(), bytes);
}

TEST_F(ConnectionTest, SmallReplyOvertakesLargePayload) {
  ServePayload(MakePayload(std::string(kLargeBytes, 'x')));
  const auto large = StartCall("payload");
  PollUntil([&] { return large->sink != nullptr; });
  EXPECT_THAT(WaitForCall(*StartCall("", MakePayload("small"))), IsOk());
  EXPECT_LT(large->sink->GetBytes().size(), kLargeBytes / 2);
}

TEST_F(ConnectionTest, BackgroundPayloadWaitsForForegroundPayload) {
  const auto background = StartCall(
      *client, address, {1, "", MakePayload(std::string(64 * kKiB, 'x')), /*is_background=*/true});
  const auto foreground = StartCall("", MakePayload(std::string(8 * kMiB, 'y')));
  ASSERT_THAT(WaitForCall(*background), IsOk());
  EXPECT_GT(client->GetSentBytes(), 8 * kMiB);
}

TEST_F(ConnectionTest, CancelledDownloadStopsTheServerAndKeepsTheConnection) {
  Payload payload = MakePayload(std::string(kLargeBytes, 'x'));
  const std::weak_ptr<const void> owner = payload.owner;
  ServePayload(std::move(payload));
  const auto call = StartCall("payload");
  PollUntil([&] { return call->sink != nullptr; });
  call->handle = {};
  const size_t size_at_cancellation = call->sink->GetBytes().size();
  PollUntil([&] { return owner.expired(); });

  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_EQ(call->sink->GetBytes().size(), size_at_cancellation);
  EXPECT_FALSE(call->status.has_value());
  EXPECT_LT(server->GetSentBytes(), kLargeBytes / 2);
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 1);
}

TEST_F(ConnectionTest, CancelledUploadReleasesItsPayloadAtOnce) {
  RecordUploadStatus();
  Payload payload = MakePayload(std::string(kLargeBytes, 'x'));
  const std::weak_ptr<const void> owner = payload.owner;
  auto call = StartCall("", std::move(payload));
  for (int count = 0; count < 100; ++count) client->Poll();
  call.reset();
  EXPECT_TRUE(owner.expired());

  PollUntil([&] { return upload_status.has_value(); });
  EXPECT_THAT(*upload_status, IsError(StatusCode::kUnavailable, "cancelled"));
  handler = EchoRequest;
  EXPECT_THAT(WaitForCall(*StartCall("", MakePayload(std::string(kMiB, 'x')))), IsOk());
  EXPECT_EQ(GetCounter(*client, "net.connection_opened"), 1);
}

TEST_F(ConnectionTest, RevokedPayloadIsNotRead) {
  std::string source(kLargeBytes, 'x');
  BufferGuard guard;
  const auto call = StartCall("", {.segments = {AsBytes(source)}, .guard = &guard});
  PollUntil([&] { return request_count > 0; });
  guard.RevokeAccess();
  std::memset(source.data(), 'y', source.size());
  ASSERT_THAT(WaitForCall(*call), IsOk());
  EXPECT_EQ(call->sink->GetBytes().find('y'), std::string::npos);
}

TEST_F(ConnectionTest, RevokedSinkIsNotWritten) {
  Payload payload = MakePayload(std::string(kLargeBytes, 'x'));
  const std::weak_ptr<const void> owner = payload.owner;
  ServePayload(std::move(payload));
  BufferGuard guard;
  guard.RevokeAccess();
  const auto sink = std::make_shared<StringSink>(kLargeBytes);
  const Handle handle = client->StartCall(address, {1, "payload"}, [&](const auto&) {
    return PayloadReceiver{.sink = sink, .guard = &guard};
  });
  PollUntil([&] { return owner.expired(); });
  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_EQ(sink->GetBytes().size(), 0);
}

TEST_F(ConnectionTest, RejectedUploadStopsTheClientAndStillGetsItsReply) {
  ServePayload(MakePayload(std::string(2 * kMiB, 'r')));
  Payload payload = MakePayload(std::string(kLargeBytes, 'x'));
  const std::weak_ptr<const void> owner = payload.owner;
  const auto call = StartCall("payload", std::move(payload));
  EXPECT_THAT(WaitForCall(*call), IsOk());
  PollUntil([&] { return owner.expired(); });
  EXPECT_LT(client->GetSentBytes(), kLargeBytes / 2);
}

TEST_F(ConnectionTest, ProgressCallbackMayCancelItsOwnCall) {
  ServePayload(MakePayload(std::string(kLargeBytes, 'x')));
  int progress_count = 0;
  Handle handle;
  handle = client->StartCall(address, {1, "payload"}, [&](const Result<IncomingMessage>& reply) {
    return PayloadReceiver{std::make_shared<StringSink>(reply->payload_size),
                           [](const Status&) { ADD_FAILURE(); },
                           [&] {
                             handle = {};
                             ++progress_count;
                           }};
  });
  PollUntil([&] { return progress_count > 0; });
  EXPECT_THAT(CallServer(), IsOk());
  EXPECT_EQ(progress_count, 1);
}

TEST_F(ConnectionTest, StalledReaderIsDisconnectedAndItsPayloadReleased) {
  StartServer({.stall_timeout = 200ms});
  Payload payload = MakePayload(std::string(kLargeBytes, 'x'));
  const std::weak_ptr<const void> owner = payload.owner;
  ServePayload(std::move(payload));
  const auto call = StartCall("payload");
  PollUntil([&] { return call->sink != nullptr; });
  PollUntil({server.get()}, [&] { return owner.expired(); });
  EXPECT_EQ(GetCounter(*server, "net.send_timeout"), 1);
  EXPECT_EQ(WaitForCall(*call).GetCode(), StatusCode::kUnavailable);
}

TEST_F(ConnectionTest, StalledUploaderIsDisconnected) {
  StartServer({.stall_timeout = 200ms});
  RecordUploadStatus();
  EXPECT_THAT(ReadUntilClosed(SendRawBytes(hello + EncodeRequest(1, "", 100))),
              HasSubstr("timeout"));
  EXPECT_THAT(upload_status.value(), IsError(StatusCode::kUnavailable, "timeout"));
}

TEST_F(ConnectionTest, SilentPeerIsDisconnectedOnlyBeforeItsHandshake) {
  StartServer({.stall_timeout = 200ms});
  ASSERT_THAT(CallServer(), IsOk());
  EXPECT_THAT(ReadUntilClosed(SendRawBytes("")), HasSubstr("timeout during the handshake"));
  EXPECT_EQ(server->GetConnectionCount(), 1);
}

TEST_F(ConnectionTest, PeerThatDoesNotReadCausesBoundedReplies) {
  constexpr int kCallCount = 500;
  handler = [](const IncomingMessage&, const auto& channel) {
    channel->SendReply({0, std::string(100 * kKiB, 'x')});
    return PayloadReceiver();
  };
  std::vector<std::unique_ptr<TestCall>> calls(kCallCount);
  for (auto& call : calls) call = StartCall("");
  PollUntil([&] { return request_count > 0; });
  for (int count = 0; count < 100; ++count) server->Poll();
  EXPECT_LT(request_count, kCallCount);
  EXPECT_LT(server->GetBufferedBytes(), 512 * kKiB);
  for (const auto& call : calls) ASSERT_THAT(WaitForCall(*call), IsOk());
}

TEST_F(ConnectionTest, BackedUpServerStillReadsCancelFrames) {
  const Payload payload = MakePayload(std::string(kLargeBytes, 'x'));
  handler = [&](const IncomingMessage&, const auto& channel) {
    channel->SendReply({0, "", payload});
    return PayloadReceiver();
  };
  constexpr int kCallCount = 100;
  std::string input = hello;
  for (int id = 1; id <= kCallCount; ++id) input += EncodeRequest(id, "", 0);
  for (int id = 1; id <= kCallCount / 2; ++id) input += EncodeFrame(FrameKind::kCancel, id);
  const FileDescriptor unread_socket = SendRawBytes(input);
  PollUntil([&] { return request_count == kCallCount; });
  EXPECT_LT(server->GetSentBytes(), kLargeBytes);
}

TEST_F(ConnectionTest, LastWriteOfAFlushPromisesNoFurtherBytes) {
  struct RecordingStream final : ByteStream {
    Result<size_t> ReadBytes(std::span<iovec> /*buffers*/) override { return 0; }
    Result<size_t> DiscardBytes(size_t /*size*/) override { return 0; }
    Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions options) override {
      has_more = options.has_more;
      return buffers.front().iov_len + buffers.back().iov_len;
    }
    bool CanWriteByReference() const override { return false; }

    bool has_more = true;
  } stream;
  SendQueue queue;
  for (const uint64_t id : {1, 2}) {
    ASSERT_THAT(queue.EnqueueMessage(id, {1, "", MakePayload(std::string(kMiB, 'x'))}), IsOk());
  }
  ASSERT_THAT(queue.WriteToStream(stream, kMiB), IsOk());
  EXPECT_FALSE(stream.has_more);
}

TEST_F(ConnectionTest, BufferLimitClosesTheLargestConnection) {
  StartServer({.max_buffered_bytes = 100 * kKiB});
  ASSERT_THAT(CallServer(), IsOk());
  const std::string request = EncodeRequest(1, std::string(kMiB, 'x'), 0);
  EXPECT_THAT(ReadUntilClosed(SendRawBytes(hello + request.substr(0, 200 * kKiB))),
              HasSubstr("buffers exceed the limit"));
  EXPECT_EQ(server->GetConnectionCount(), 1);
}

TEST_F(ConnectionTest, OversizedBodyAndFullQueueFailOnlyThatCall) {
  EXPECT_THAT(WaitForCall(*StartCall(std::string(kMaxMessageBodyBytes + 1, 'x'))),
              IsError(StatusCode::kInvalidArgument, "the limit is 16777216"));
  std::vector<std::unique_ptr<TestCall>> calls(kMaxPayloadCount);
  for (auto& call : calls) call = StartCall("", MakePayload("x"));
  EXPECT_THAT(WaitForCall(*StartCall("", MakePayload("x"))),
              IsError(StatusCode::kOverloaded, "queue is full"));
  for (const auto& call : calls) ASSERT_THAT(WaitForCall(*call), IsOk());
}

TEST_F(ConnectionTest, RequestWithABitErrorIsNeverHandled) {
  struct RecordingStream final : ByteStream {
    Result<size_t> ReadBytes(std::span<iovec> /*buffers*/) override { return 0; }
    Result<size_t> DiscardBytes(size_t /*size*/) override { return 0; }
    Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions /*options*/) override {
      bytes.append(static_cast<const char*>(buffers[0].iov_base), buffers[0].iov_len);
      return buffers[0].iov_len;
    }
    bool CanWriteByReference() const override { return false; }

    std::string bytes;
  } stream;
  SendQueue queue;
  ASSERT_THAT(queue.EnqueueMessage(3, {1, "record"}), IsOk());
  ASSERT_THAT(queue.WriteToStream(stream, kMiB), IsOk());
  handler = [](const IncomingMessage& request, const auto&) {
    EXPECT_EQ(std::tuple(request.type, request.body, request.payload_size),
              std::tuple(1, "record", 0U));
    return PayloadReceiver();
  };
  const auto send_frames = [this](const std::string& frames) {
    const FileDescriptor socket = SendRawBytes(hello + frames);
    shutdown(socket.Get(), SHUT_WR);
    return ReadUntilClosed(socket);
  };
  send_frames(stream.bytes);
  EXPECT_EQ(request_count, 1);
  std::string output;
  for (size_t bit_index = 0; bit_index < 8 * stream.bytes.size(); ++bit_index) {
    std::string frames = stream.bytes;
    std::as_writable_bytes(std::span(frames))[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    output = send_frames(frames);
  }
  EXPECT_THAT(output, HasSubstr("does not match its checksum"));
}

TEST_F(ConnectionTest, MalformedInputGetsAnErrorAndTheServerKeepsServing) {
  const std::string upload = EncodeRequest(1, "", 4);
  const std::vector<std::pair<std::string, std::string>> inputs_and_errors = {
      {"PING\r\n", "kind 80 is not part of the stripecache protocol"},
      {upload, "malformed handshake: frame has kind 5, expected 1"},
      {EncodeFrame(FrameKind::kHello, 0, "abc"), "malformed handshake: body of 3 bytes"},
      {hello.substr(0, 20), "truncated frame"},
      {hello + hello, "kind 1 after the handshake"},
      {hello + EncodeFrame(FrameKind::kMessage, 1, "abc"), "message frame has body_size 3"},
      {hello + upload, "truncated frame or payload"},
      {hello + upload + upload, "call id 1, which is zero or in use"},
      {hello + upload + EncodeFrame(FrameKind::kData, 1, "12345"), "5 data bytes exceed"},
  };
  for (const auto& [input, expected_error] : inputs_and_errors) {
    const FileDescriptor socket = SendRawBytes(input);
    shutdown(socket.Get(), SHUT_WR);
    EXPECT_THAT(ReadUntilClosed(socket), HasSubstr(expected_error));
    EXPECT_THAT(CallServer(), IsOk());
  }
}

}  // namespace
}  // namespace stripecache
