#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "common/file.h"
#include "fuzz/fuzz_targets.h"
#include "net/connection/connection.h"
#include "net/tls/tls_stream.h"
#include "simulation/simulated_network.h"

namespace stripecache {
namespace {

class CountingSink final : public PayloadSink {
 public:
  MutableByteSpan GetBuffer() override { return buffer_; }
  void CommitBytes(size_t size) override {
    CHECK(size <= buffer_.size());
    byte_count_ += size;
  }
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  std::vector<std::byte> buffer_{37};
  uint64_t byte_count_ = 0;
};

Credentials CreateCredentials(TlsMode mode) {
  const FileDescriptor file(memfd_create("token", MFD_CLOEXEC));
  CHECK(WriteAllBytes(file.Get(), "a-token-that-the-fuzzer-cannot-prove", "token file").IsOk());
  return *Credentials::LoadForServer(
      {.node_secret_file = fmt::format("/proc/self/fd/{}", file.Get())}, {mode});
}

// The bits of the message type select how the application reacts.
PayloadReceiver HandleMessage(Connection& connection, uint64_t call_id,
                              const IncomingMessage& message) {
  static const std::string kReplyPayload(600 * kKiB, 'x');
  OutgoingMessage reply{0, std::string(message.body)};
  if ((message.type & 1) != 0) reply.payload.segments.push_back(AsBytes(kReplyPayload));
  if ((message.type & 2) != 0) {
    reply.payload.zero_copy_reference_count = std::make_shared<std::atomic<uint32_t>>();
  }
  if ((message.type & 4) != 0) reply.body.resize(40 * kKiB);
  std::ignore = connection.SendMessage(call_id, reply);
  if ((message.type & 8) != 0) return {};
  const auto sink = std::make_shared<CountingSink>();
  PayloadReceiver receiver{sink, [sink, size = message.payload_size](const Status& status) {
                             CHECK(status.IsOk() == (sink->GetByteCount() == size));
                           }};
  if ((message.type & 16) != 0) {
    receiver.on_progress = [&connection, call_id] { connection.CancelCall(call_id); };
  }
  return receiver;
}

}  // namespace

size_t FuzzConnection(std::string_view input) {
  if (input.size() < 2) return 0;
  const bool is_client = (input[0] & 1) != 0;
  const bool has_credentials = (input[0] & 2) != 0;
  const bool has_valid_handshake = (input[0] & 4) != 0;
  const bool is_peer_reading = (input[0] & 8) != 0;
  const size_t fragment_size = 1 + static_cast<uint8_t>(input[1]);
  std::string stream;
  if (has_valid_handshake) {
    stream = is_client ? EncodeFrame(FrameKind::kWelcome, 0, Serialize(WelcomeBody{}))
                       : EncodeFrame(FrameKind::kHello, 0, Serialize(HelloBody{}));
  }
  stream.append(input.substr(2));

  // A client with TLS would parse no frame of `stream`. A server selects TLS by the first byte.
  static const Credentials kServerCredentials = CreateCredentials(TlsMode::kPreferred);
  static const Credentials kClientCredentials = CreateCredentials(TlsMode::kOff);
  static const Credentials kAnonymousClient = *Credentials::LoadForClient("", {TlsMode::kOff});
  const bool uses_tls = !is_client && stream.starts_with(kTlsHandshakeRecordType);
  static const FileDescriptor kEpoll(epoll_create1(EPOLL_CLOEXEC));
  SimulatedNetwork network;
  size_t message_count = 0;
  ConnectionContext context{&network.AddProcess(), kEpoll.Get()};
  if (is_client) context.credentials = has_credentials ? kClientCredentials : kAnonymousClient;
  if (!is_client && has_credentials) context.credentials = kServerCredentials;
  context.on_message = [&](Connection& source, uint64_t call_id, const IncomingMessage& message) {
    CHECK(!has_credentials, "a message of an unauthenticated peer was delivered");
    ++message_count;
    return HandleMessage(source, call_id, message);
  };

  std::array<int, 2> sockets{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  const FileDescriptor peer(sockets[0]);
  const auto connection = std::make_shared<Connection>(
      context, FileDescriptor(sockets[1]), is_client ? std::optional(Address()) : std::nullopt);
  for (size_t offset = 0; !connection->HasFailed(); offset += fragment_size) {
    const bool is_at_end = offset >= stream.size();
    if (is_at_end) {
      shutdown(peer.Get(), SHUT_WR);
    } else {
      send(peer.Get(), &stream[offset], std::min(fragment_size, stream.size() - offset), 0);
    }
    connection->HandleEvents(is_at_end ? EPOLLHUP : EPOLLIN);
    connection->Flush();
    CHECK(!has_credentials || context.buffered_bytes < (uses_tls ? 68 : 4) * kKiB);
    if (is_peer_reading) {
      std::array<char, 32 * kKiB> buffer;
      recv(peer.Get(), buffer.data(), buffer.size(), 0);
    }
  }
  connection->Close(/*should_run_callbacks=*/true);
  CHECK(context.buffered_bytes == 0);
  return message_count;
}

}  // namespace stripecache
