#include "s3/http/http_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <climits>

#include "gateway/socket_state.h"
#include "s3/http/http_message.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint8_t kTlsHandshakeType = 0x16;
constexpr Duration kStopCheckInterval = 100ms;
constexpr Duration kMinAcknowledgementCheckInterval = 20us;
constexpr Duration kLingerTimeout = 5s;
// TCP receivers delay the acknowledgement of one small segment, but not that of two.
constexpr size_t kProbeBytes = 2;

Status MakeClosedError() { return {StatusCode::kUnavailable, "the connection has ended"}; }

Status MakeTimeoutError(Duration timeout) {
  return MakeError(S3Error::kRequestTimeout, "the connection made no progress for {:g} s",
                   ToSeconds(timeout));
}

}  // namespace

void HttpSocket::SessionDeleter::operator()(SSL* session) const { SSL_free(session); }

bool HttpSocket::WaitForInput(Duration timeout) const {
  return (tls_session_ && SSL_has_pending(tls_session_.get()) == 1) ||
         PollSocket(socket_, POLLIN, timeout);
}

bool HttpSocket::StartsWithTls() const {
  uint8_t byte = 0;
  return recv(socket_, &byte, 1, MSG_PEEK) == 1 && byte == kTlsHandshakeType;
}

Status HttpSocket::StartTls(SSL_CTX& context) {
  tls_session_.reset(SSL_new(&context));
  if (!tls_session_ || SSL_set_fd(tls_session_.get(), socket_) != 1)
    return {StatusCode::kSystemError, "cannot create a TLS session"};
  SSL_set_mode(tls_session_.get(),
               SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_read_ahead(tls_session_.get(), 1);
  SSL_set_accept_state(tls_session_.get());
  return {};
}

Result<size_t> HttpSocket::ReceiveSome(MutableByteSpan destination) {
  for (;;) {
    const auto [size_bytes, awaited_events] = TryReceive(destination);
    if (awaited_events == 0) return size_bytes;
    if (!PollSocket(socket_, awaited_events, stall_timeout_))
      return MakeTimeoutError(stall_timeout_);
  }
}

Status HttpSocket::SendHead(std::string_view head, bool has_body) {
  has_more_output_ = has_body;
  Status status = SendText(head.substr(std::exchange(early_head_bytes_, 0)));
  has_more_output_ = false;
  return status;
}

Status HttpSocket::SendText(std::string_view text) {
  return SendBytes(AsBytes(text), [] { return false; }).GetStatus();
}

Result<size_t> HttpSocket::SendBytes(ByteSpan bytes, absl::FunctionRef<bool()> should_stop) {
  size_t sent_bytes = 0;
  while (sent_bytes < bytes.size()) {
    const auto [size_bytes, awaited_events] = TrySend(bytes.subspan(sent_bytes));
    sent_bytes += size_bytes;
    if (size_bytes > 0) continue;
    if (awaited_events == 0) return MakeClosedError();
    const TimePoint deadline = Clock::now() + stall_timeout_;
    do {
      if (should_stop()) return sent_bytes;
      if (Clock::now() >= deadline) return MakeTimeoutError(stall_timeout_);
    } while (!PollSocket(socket_, awaited_events, kStopCheckInterval));
  }
  return sent_bytes;
}

Status HttpSocket::CheckInputIsOpen() const { return stripecache::CheckInputIsOpen(socket_); }

Status HttpSocket::ConfirmPeer(LocalSocketTable& local_sockets) {
  RETURN_IF_ERROR(CheckInputIsOpen());
  if (local_sockets.IsPeerEstablished(socket_)) return CheckInputIsOpen();
  CHECK(early_head_bytes_ == 0);
  while (early_head_bytes_ < kProbeBytes)
    RETURN_IF_ERROR(SendText(kResponsePrefix.substr(early_head_bytes_++, 1)));
  const TimePoint start_time = Clock::now();
  while (GetUnacknowledgedBytes(socket_) >= kProbeBytes) {
    const Duration elapsed_time = Clock::now() - start_time;
    if (elapsed_time > stall_timeout_) return MakeTimeoutError(stall_timeout_);
    // No event signals an acknowledgement, so the interval is a small part of the elapsed time.
    if (PollSocket(socket_, POLLRDHUP,
                   std::max(elapsed_time / 4, kMinAcknowledgementCheckInterval)))
      break;
  }
  return CheckInputIsOpen();
}

void HttpSocket::FinishOutput() {
  if (tls_session_) SSL_shutdown(tls_session_.get());
  shutdown(socket_, SHUT_WR);
  std::array<std::byte, 16 * kKiB> discarded_bytes;
  const TimePoint deadline = Clock::now() + kLingerTimeout;
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    if (!PollSocket(socket_, POLLIN, deadline - now) ||
        recv(socket_, discarded_bytes.data(), discarded_bytes.size(), 0) <= 0)
      return;
  }
}

HttpSocket::Transfer HttpSocket::TryReceive(MutableByteSpan destination) {
  if (tls_session_) {
    ERR_clear_error();
    return InterpretTlsResult(SSL_read(tls_session_.get(), destination.data(),
                                       std::min<size_t>(destination.size(), INT_MAX)));
  }
  const ssize_t size = recv(socket_, destination.data(), destination.size(), 0);
  if (size >= 0) return {static_cast<size_t>(size)};
  return {0, errno == EAGAIN ? POLLIN : 0};
}

HttpSocket::Transfer HttpSocket::TrySend(ByteSpan bytes) {
  if (tls_session_) {
    ERR_clear_error();
    return InterpretTlsResult(
        SSL_write(tls_session_.get(), bytes.data(), std::min<size_t>(bytes.size(), INT_MAX)));
  }
  const ssize_t size =
      send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL | (has_more_output_ ? MSG_MORE : 0));
  if (size >= 0) return {static_cast<size_t>(size)};
  return {0, errno == EAGAIN ? POLLOUT : 0};
}

HttpSocket::Transfer HttpSocket::InterpretTlsResult(int result) const {
  if (result > 0) return {static_cast<size_t>(result)};
  const int error = SSL_get_error(tls_session_.get(), result);
  return {0, error == SSL_ERROR_WANT_READ ? POLLIN : error == SSL_ERROR_WANT_WRITE ? POLLOUT : 0};
}

}  // namespace stripecache
