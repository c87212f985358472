// How a Connection chooses between TLS and plain text. See docs/internals/wire-protocol.md.
#include <sys/socket.h>

#include <array>

#include "net/connection/connection.h"
#include "net/connection/socket.h"
#include "net/tls/tls_stream.h"

namespace stripecache {
namespace {

// Enough for a server that is upgraded between the attempts with TLS and without it.
constexpr int kMaxReconnectionCount = 2;

}  // namespace

void Connection::StartStream(Transport transport) {
  TlsContexts& tls = context_.credentials.GetTls();
  const int socket = socket_->Get();
  if (transport != Transport::kTls) {
    // The caller of a cancelled request may overwrite its payload, which must not reach the
    // network.
    stream_ = CreateTcpStream(socket, !IsOutgoing() || IsLoopbackAddress(*server_address_));
  } else if (IsOutgoing()) {
    stream_ = CreateTlsClientStream(
        socket, tls, *server_address_,
        tls.GetPreSharedKeys().FindClientKey(context_.credentials.GetPresentedTokens(),
                                             std::chrono::steady_clock::now()));
  } else {
    stream_ = CreateTlsServerStream(socket, tls);
  }
  handshake_ = std::make_unique<Handshake>(transport);
  if (!IsOutgoing()) return;
  send_queue_.EnqueueHandshakeFrame(handshake_->StartClient(context_.credentials));
  // With a token, nothing is sent to a server that has not proved that it knows the token.
  send_queue_.SetSuspended(transport == Transport::kTls ||
                           !context_.credentials.GetPresentedTokens().empty());
}

bool Connection::NegotiateTransport() {
  if (is_transport_negotiated_) {
    // The steps of a TLS handshake yield no plain text, but show that the peer responds.
    if (!IsEstablished() && GetUnreadBytes(socket_->Get()) > 0)
      last_receive_time_ = std::chrono::steady_clock::now();
    return !is_handshake_offloaded_ || received_bytes_ > 0 || !OffloadHandshake();
  }
  std::array<uint8_t, 2> bytes{};  // Of a frame: its kind and flags.
  const ssize_t size = recv(socket_->Get(), bytes.data(), bytes.size(), MSG_PEEK);
  if (size == 0) return true;
  if (size < 0) {
    if (errno != EAGAIN) Fail(send_error_.IsOk() ? MakeSocketError("receive") : send_error_);
    return false;
  }
  is_transport_negotiated_ = true;
  last_receive_time_ = std::chrono::steady_clock::now();
  const TlsContexts& tls = context_.credentials.GetTls();
  const bool is_tls_off = tls.GetOptions().mode == TlsMode::kOff;
  if (!IsOutgoing()) {
    if (bytes[0] != kTlsHandshakeRecordType) return true;
    if (!is_tls_off) {
      context_.has_accepted_tls = true;
      StartStream(Transport::kTls);
      return !OffloadHandshake();
    }
    // Unread input would turn the close into a reset, which can discard the kError frame.
    std::ignore = stream_->DiscardBytes(kMaxControlBodyBytes * 16);
    Fail({StatusCode::kUnavailable, "the server has the TLS mode 'off'"});
    return false;
  }
  if (static_cast<FrameKind>(bytes[0]) != FrameKind::kError) return true;
  if (handshake_->GetTransport() != Transport::kTls) {
    const bool can_repeat_requests = !context_.credentials.GetPresentedTokens().empty();
    if ((bytes[1] & kTlsRequiredFlag) == 0 || is_tls_off || !can_repeat_requests) return true;
    Reconnect(Transport::kTls);
  } else if (tls.IsRequiredForOutgoing()) {
    Fail({StatusCode::kUnauthenticated,
          "the client requires TLS, but the server has release 0.3.1 or the TLS mode 'off'"});
  } else {
    // Anyone could have sent that frame. The handshake proves whether the server agrees.
    Reconnect(Transport::kPlainAfterTls);
  }
  return false;
}

bool Connection::OffloadHandshake() {
  auto transfer = std::make_shared<StreamTransfer>(*this, *stream_, StreamRead(), 0);
  is_handshake_offloaded_ =
      context_.offload_handshake && context_.offload_handshake(transfer, !is_handshake_offloaded_);
  if (is_handshake_offloaded_) transfer_ = std::move(transfer);
  return is_handshake_offloaded_;
}

void Connection::CheckPreSharedKey() {
  if (!stream_->HasPreSharedKey() || handshake_->HasPreSharedKey()) return;
  context_.environment->CountEvent("net.tls_pre_shared_key");
  const std::string proof = handshake_->AcceptPreSharedKey(stream_->GetChannelBinding());
  if (!IsOutgoing()) return;
  send_queue_.EnqueueHandshakeFrame(proof);
  send_queue_.SetSuspended(false);
  establishment_time_ = std::chrono::steady_clock::now();
}

// Only a kHello frame has been sent. The send queue still counts it, which merely loosens the check
// of acknowledgements: neither new stream writes by reference.
void Connection::Reconnect(Transport transport) {
  if (++reconnection_count_ > kMaxReconnectionCount) {
    return Fail({StatusCode::kUnauthenticated,
                 "the server supports TLS, but something on the network path refuses it"});
  }
  Result<FileDescriptor> socket = StartConnection(*server_address_);
  if (!socket.IsOk()) return Fail(socket.GetStatus());
  if (transport == Transport::kPlainAfterTls) context_.environment->CountEvent("net.tls_fallback");
  socket_.emplace(*std::move(socket), context_.epoll, context_.connection_limit.get());
  is_transport_negotiated_ = false;
  send_error_ = {};
  StartStream(transport);
}

}  // namespace stripecache
