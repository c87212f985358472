#include "gateway/socket_stream.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "net/connection/socket.h"
#include "net/tls/tls_stream.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxBufferedOutputBytes = 16 * kKiB;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kMinBlockedCheckInterval = 20us;
// A shorter wait for the socket buffer does not run the blocked output callback.
constexpr Duration kSendCallbackDelay = 2ms;
// The same for an acknowledgement. The callback may take longer than a reserved version stays
// valid.
constexpr Duration kAcknowledgementCallbackDelay = 1s;
constexpr Duration kMaxBlockedCheckInterval = 100ms;
// How long reading ahead waits for more input.
constexpr Duration kReadAheadIdleTimeout = 200ms;
// A pipeline up to this size fits in the initial receive window, so a FIN does not wait behind it.
constexpr size_t kMaxUnblockedPipelineBytes = 16 * kKiB;
// A pipeline that began to arrive this long ago may have blocked a proxy, whose client has closed.
constexpr Duration kDelayedPipelineAge = 50ms;
// Input that has been unread for this long may be followed by a FIN, even after the last request.
constexpr Duration kStalledInputAge = 20ms;
// Without a delay, a local proxy forwards what it has received with gaps shorter than this.
constexpr Duration kLocalPeerIdleTimeout = 5ms;
constexpr Duration kMinReadAheadPause = 100ms;
// Well below the nodes' fence delay, since a reserved version waits meanwhile.
constexpr Duration kReadAheadTimeout = 500ms;

Status MakeTimeoutError() { return {StatusCode::kUnavailable, "the connection timed out"}; }

bool PollSocket(int socket, int events, Duration timeout = 0s) {
  pollfd descriptor{socket, static_cast<int16_t>(events), 0};
  const timespec time{timeout / 1s, timeout % 1s / 1ns};
  return ppoll(&descriptor, 1, &time, nullptr) > 0;
}

size_t GetUnacknowledgedBytes(int socket) {
  int size_bytes = INT32_MAX;
  ioctl(socket, SIOCOUTQ, &size_bytes);
  return size_bytes;
}

tcp_info GetTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Status SocketStream::SelectTransport() {
  uint8_t first_byte = 0;
  if (tls_contexts_ == nullptr || recv(socket_, &first_byte, 1, MSG_PEEK) != 1) return {};
  TlsContexts& contexts = *std::exchange(tls_contexts_, nullptr);
  uses_tls_ = first_byte == kTlsHandshakeRecordType;
  if (uses_tls_) stream_ = CreateTlsServerStream(socket_, contexts);
  if (uses_tls_ || allows_plain_text_) return {};
  return {StatusCode::kCorrupt,
          "the gateway requires TLS: use rediss://, or start it with --allow-plain-text"};
}

size_t SocketStream::GetProbeBytes(size_t size_bytes) const {
  return size_bytes * (uses_tls_ ? 1 + kTlsRecordOverheadBytes : 1);
}

Status SocketStream::WaitForRequest() {
  if (input_.empty() && read_ahead_.GetSize() == 0 && !PollSocket(socket_, POLLIN))
    pipeline_bytes_ = 0;
  return FillInput(std::nullopt);
}

Result<std::string_view> SocketStream::PeekBytes() {
  RETURN_IF_ERROR(FillInput(stall_timeout_));
  return AsText(input_);
}

Status SocketStream::ReadBytes(MutableByteSpan destination) {
  while (!destination.empty()) {
    ASSIGN_OR_RETURN(const size_t size, ReadSome(destination));
    destination = destination.subspan(size);
  }
  return {};
}

Result<size_t> SocketStream::ReadSome(MutableByteSpan destination) {
  if (input_.empty() && destination.size() >= input_block_.size())
    return ReceiveBytes(destination, stall_timeout_);
  RETURN_IF_ERROR(FillInput(stall_timeout_));
  const size_t size = std::min(destination.size(), input_.size());
  std::memcpy(destination.data(), input_.data(), size);
  ConsumeBytes(size);
  return size;
}

size_t SocketStream::GetPendingInputBytes() const {
  return input_.size() + read_ahead_.GetSize() + stream_->GetUndecodedBytes() +
         GetUnreadBytes(socket_);
}

Status SocketStream::CheckInputIsOpen() const {
  if (!PollSocket(socket_, POLLRDHUP)) return {};
  return {StatusCode::kUnavailable, "the client has closed the connection or its sending side"};
}

void SocketStream::ReadAheadForFin(bool is_peer_local) {
  // While writes follow each other closely, these calls leave a proxy no backlog. Waiting at each
  // would stall a client that never stops sending.
  const TimePoint now = Clock::now();
  fin_search_ = {now, is_peer_local, /*may_wait=*/now - read_ahead_time_ >= kMinReadAheadPause};
  read_ahead_time_ = now;
  ContinueFinSearch();
}

void SocketStream::ContinueFinSearch() {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = fin_search_.start_time + kReadAheadTimeout;
  for (;;) {
    while (ReceiveAhead()) continue;
    const bool is_inside_record = stream_->GetUndecodedBytes() > 0;
    const bool has_input = is_inside_record || !input_.empty() || read_ahead_.GetSize() > 0;
    const bool has_stalled =
        max_input_age_ >= kStalledInputAge && pipeline_bytes_ > kMaxUnblockedPipelineBytes;
    if (!fin_search_.may_wait || Clock::now() >= deadline || !(has_input || has_stalled)) break;
    const bool is_inside_request = is_inside_record || (has_input && EndsInsideRequest());
    fin_search_.has_paused_inside_request |= is_inside_request;
    const Duration wait =
        has_input ? GetReadAheadWait(is_inside_request)
                  : std::min(max_input_age_, kReadAheadIdleTimeout) - GetInputIdleTime();
    // A readable socket yields nothing at the end of the input, and without memory.
    if (!PollSocket(socket_, POLLIN, std::max<Duration>(wait, 0s)) || !ReceiveAhead()) break;
  }
  // Time beyond the longest possible wait is a pause of the process.
  read_ahead_time_ =
      std::min(read_ahead_time_ + (Clock::now() - start_time), deadline + kReadAheadIdleTimeout);
}

bool SocketStream::ReceiveAhead() {
  const size_t previous_size = read_ahead_.GetSize();
  const size_t previous_undecoded_size = stream_->GetUndecodedBytes();
  if (GetUnreadBytes(socket_) == 0) return false;
  if (!read_ahead_.ReceiveBytes(*stream_) &&
      stream_->GetUndecodedBytes() == previous_undecoded_size)
    return false;
  pipeline_bytes_ += read_ahead_.GetSize() - previous_size;
  input_time_ = Clock::now();
  return true;
}

bool SocketStream::EndsInsideRequest() const {
  const std::byte last_byte = read_ahead_.GetSize() > 0 ? read_ahead_.GetLastByte() : input_.back();
  if (last_byte != std::byte{'\n'}) return true;
  return input_.size() + read_ahead_.GetSize() <= kMaxUnblockedPipelineBytes &&
         !EndsAtRequestBoundary(std::string(AsText(input_)) + read_ahead_.CopyBytes());
}

Duration SocketStream::GetReadAheadWait(bool is_inside_request) const {
  const TimePoint start_time = fin_search_.start_time;
  const bool may_have_blocked_peer = pipeline_bytes_ > kMaxUnblockedPipelineBytes &&
                                     start_time - pipeline_start_time_ >= kDelayedPipelineAge;
  const bool is_link_slow = !fin_search_.is_peer_local && fin_search_.has_paused_inside_request;
  // A blocked or remote peer can pause at any byte of a long pipeline, also after a request.
  if (!is_inside_request && !may_have_blocked_peer && !is_link_slow) {
    if (input_.size() + read_ahead_.GetSize() <= kMaxUnblockedPipelineBytes) return 0s;
    if (fin_search_.is_peer_local) {
      return std::min(input_time_ + kLocalPeerIdleTimeout, start_time + kDelayedPipelineAge) -
             Clock::now();
    }
  }
  return kReadAheadIdleTimeout - GetInputIdleTime();
}

void SocketStream::WaitForSendWindow(size_t size_bytes) {
  SendBytes({}, /*is_by_reference=*/false, [] { return false; });
  const auto has_room = [this, size_bytes] {
    const tcp_info info = GetTcpInfo(socket_);
    return PollSocket(socket_, POLLRDHUP) ||
           (info.tcpi_notsent_bytes == 0 &&
            GetUnacknowledgedBytes(socket_) + GetProbeBytes(size_bytes) <= info.tcpi_snd_wnd);
  };
  WaitForOutput(has_room, POLLRDHUP, kSendCallbackDelay, [] { return false; });
}

Status SocketStream::ProbePeer(std::string_view reply_bytes, const std::atomic<bool>& is_stopping) {
  RETURN_IF_ERROR(CheckInputIsOpen());
  if (early_reply_bytes_.empty()) {
    // In this order, because the server sets is_stopping before it reads the socket's option.
    ResetOnClose(socket_);
    if (is_stopping) {
      ResetOnClose(socket_, /*is_enabled=*/false);
      return {StatusCode::kUnavailable, "the gateway is stopping"};
    }
  }
  early_reply_bytes_ += reply_bytes;
  for (const char& byte : reply_bytes)
    SendBytes({&byte, 1}, /*is_by_reference=*/false, [] { return false; });
  const auto is_answered = [this, size = GetProbeBytes(reply_bytes.size())] {
    if (GetUnacknowledgedBytes(socket_) < size || PollSocket(socket_, POLLRDHUP)) return true;
    // A peer that is blocked in a send delays its acknowledgement until it can send more.
    ReceiveAhead();
    return false;
  };
  WaitForOutput(is_answered, POLLRDHUP, kAcknowledgementCallbackDelay, [] { return false; });
  RETURN_IF_ERROR(output_status_);
  ContinueFinSearch();
  return CheckInputIsOpen();
}

void SocketStream::WriteBytes(std::string_view bytes) {
  if (!bytes.starts_with(early_reply_bytes_)) {
    output_status_ = {StatusCode::kUnavailable, "the write failed after the start of its reply"};
    return;
  }
  if (!early_reply_bytes_.empty()) ResetOnClose(socket_, /*is_enabled=*/false);
  bytes.remove_prefix(std::exchange(early_reply_bytes_, {}).size());
  if (output_.size() + bytes.size() <= kMaxBufferedOutputBytes) {
    output_ += bytes;
  } else {
    SendBytes(bytes, /*is_by_reference=*/false, [] { return false; });
  }
}

size_t SocketStream::MoveBytes(Buffer buffer) {
  const MutableByteSpan bytes = buffer.bytes;
  if (bytes.size() <= kMaxBufferedOutputBytes) {
    WriteBytes(AsText(bytes));
    return bytes.size();
  }
  moving_buffer_ = std::move(buffer);
  size_t sent_size = 0;
  while (sent_size < bytes.size()) {
    const size_t page_offset = reinterpret_cast<uintptr_t>(&bytes[sent_size]) % kHugePageBytes;
    const MutableByteSpan piece = bytes.subspan(
        sent_size, std::min<size_t>(bytes.size() - sent_size, kHugePageBytes - page_offset));
    const bool is_whole_page = piece.size() == kHugePageBytes && stream_->CanWriteByReference();
    if (is_whole_page) referenced_page_ = piece;
    const size_t size =
        SendBytes(AsText(piece), is_whole_page, [this] { return GetMovingBytes() == 0; });
    sent_size += size;
    ReplaceReferencedPage();
    if (size < piece.size()) break;
  }
  moving_buffer_ = {};
  return sent_size;
}

void SocketStream::CancelMove() {
  ReplaceReferencedPage();
  moving_buffer_ = {};
}

// The kernel reads the page until the peer has consumed it, so the buffer gets a new one. It is
// allocated while the peer receives, so that the next fetch does not wait for it.
void SocketStream::ReplaceReferencedPage() {
  const MutableByteSpan page = std::exchange(referenced_page_, {});
  if (page.empty()) return;
  CHECK(madvise(page.data(), page.size(), MADV_DONTNEED) == 0);
  madvise(page.data(), page.size(), MADV_POPULATE_WRITE);
}

void SocketStream::FinishOutput() {
  if (!early_reply_bytes_.empty()) return ResetConnection(socket_);
  SendBytes({}, /*is_by_reference=*/false, [] { return false; });
  stream_->EndOutput();
  shutdown(socket_, SHUT_WR);
  deadline_ = std::min(deadline_, Clock::now() + kLingerTimeout);
  while (ReceiveBytes(input_block_, std::nullopt).IsOk()) continue;
}

Status SocketStream::FillInput(std::optional<Duration> timeout) {
  if (input_.empty()) {
    ASSIGN_OR_RETURN(const size_t size, ReceiveBytes(input_block_, timeout));
    input_ = MutableByteSpan(input_block_).first(size);
  }
  return output_status_;
}

Result<size_t> SocketStream::ReceiveBytes(MutableByteSpan destination,
                                          std::optional<Duration> timeout) {
  for (;;) {
    if (!output_.empty() && !HasOutputFailed()) TrySendBytes({}, /*is_by_reference=*/false);
    RETURN_IF_ERROR(output_status_);
    if (const size_t size = read_ahead_.TakeBytes(destination); size > 0) return size;
    if (!WaitForEvents(output_.empty() ? POLLIN : POLLIN | POLLOUT, timeout))
      return MakeTimeoutError();
    // The input may have been in the socket buffer during a pause of this process.
    const Duration input_age = GetTcpInfo(socket_).tcpi_last_data_recv * 1ms;
    if (pipeline_bytes_ == 0) {
      pipeline_start_time_ = Clock::now() - input_age;
      max_input_age_ = 0s;
    }
    max_input_age_ = std::max(max_input_age_, input_age);
    RETURN_IF_ERROR(SelectTransport());
    if (tls_contexts_ != nullptr && !PollSocket(socket_, POLLRDHUP)) continue;
    iovec vector{destination.data(), destination.size()};
    ASSIGN_OR_RETURN(const size_t size, stream_->ReadBytes({&vector, 1}));
    input_time_ = Clock::now();
    pipeline_bytes_ += size;
    if (size > 0) return size;
  }
}

size_t SocketStream::SendBytes(std::string_view bytes, bool is_by_reference,
                               absl::FunctionRef<bool()> should_stop) {
  size_t sent_size = 0;
  while (!HasOutputFailed()) {
    sent_size += TrySendBytes(bytes.substr(sent_size), is_by_reference);
    if (output_.empty() && sent_size == bytes.size()) break;
    const auto is_writable = [this] { return PollSocket(socket_, POLLOUT); };
    if (!WaitForOutput(is_writable, POLLOUT, kSendCallbackDelay, should_stop)) break;
  }
  return sent_size;
}

size_t SocketStream::TrySendBytes(std::string_view bytes, bool is_by_reference) {
  std::array<iovec, 2> vectors{
      {{output_.data(), output_.size()}, {const_cast<char*>(bytes.data()), bytes.size()}}};
  const Result<size_t> size =
      stream_->WriteBytes(std::span(vectors).subspan(output_.empty() ? 1 : 0),
                          {.is_by_reference = is_by_reference && output_.empty()});
  if (!size.IsOk()) {
    output_status_ = size.GetStatus();
    return 0;
  }
  const size_t flushed_size = std::min<size_t>(*size, output_.size());
  output_.erase(0, flushed_size);
  return *size - flushed_size;
}

bool SocketStream::WaitForOutput(std::function<bool()> is_ready, int events,
                                 Duration callback_delay, absl::FunctionRef<bool()> should_stop) {
  is_output_ready_ = std::move(is_ready);
  const TimePoint start_time = Clock::now();
  TimePoint stall_deadline = start_time + stall_timeout_;
  while (!HasOutputFailed() && !should_stop()) {
    if (is_output_ready_()) return true;
    // No event signals an acknowledgement, so the interval is a small part of the elapsed time.
    const Duration interval = events == POLLOUT
                                  ? std::max(Clock::now() - start_time, callback_delay)
                                  : (Clock::now() - start_time) / 4;
    if (PollSocket(socket_, events,
                   std::clamp(interval, kMinBlockedCheckInterval, kMaxBlockedCheckInterval)))
      return true;
    const Duration blocked_time = Clock::now() - start_time;
    if (on_wait_) on_wait_();
    if (on_blocked_output_ && blocked_time >= callback_delay && on_blocked_output_(blocked_time))
      stall_deadline = Clock::now() + stall_timeout_;
    if (Clock::now() >= std::min(stall_deadline, deadline_)) {
      output_status_ = MakeTimeoutError();
      // Makes the close a reset. A FIN would stay behind the output that the peer does not read.
      ResetOnClose(socket_);
    }
  }
  return false;
}

bool SocketStream::WaitForEvents(int events, std::optional<Duration> timeout) const {
  const TimePoint deadline = timeout ? std::min(deadline_, Clock::now() + *timeout) : deadline_;
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    const Duration interval = timeout ? kMaxBlockedCheckInterval : 1h;
    if (PollSocket(socket_, events, std::min(deadline - now, interval))) return true;
    if (timeout && on_wait_) on_wait_();
  }
  return false;
}

}  // namespace stripecache
