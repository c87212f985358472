#include "gateway/socket_stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "net/connection/zero_copy.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxBufferedOutputBytes = 16 * kKiB;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kMinBlockedCheckInterval = 2ms;
constexpr Duration kMaxBlockedCheckInterval = 100ms;

bool IsTransientError() { return errno == EAGAIN || errno == EINTR; }

Status MakeTimeoutError() { return {StatusCode::kUnavailable, "the connection timed out"}; }

bool PollSocket(int socket, int events, int timeout_ms) {
  pollfd descriptor{socket, static_cast<int16_t>(events), 0};
  return poll(&descriptor, 1, timeout_ms) > 0;
}

}  // namespace

Result<std::string_view> SocketStream::PeekBytes() {
  RETURN_IF_ERROR(FillInput(stall_timeout_));
  return AsText(input_);
}

Status SocketStream::ReadBytes(MutableByteSpan destination) {
  while (!destination.empty()) {
    size_t size = 0;
    if (input_.empty() && destination.size() >= input_block_.size()) {
      ASSIGN_OR_RETURN(size, ReceiveBytes(destination, stall_timeout_));
    } else {
      RETURN_IF_ERROR(FillInput(stall_timeout_));
      size = std::min(destination.size(), input_.size());
      std::memcpy(destination.data(), input_.data(), size);
      ConsumeBytes(size);
    }
    destination = destination.subspan(size);
  }
  return {};
}

size_t SocketStream::GetPendingInputBytes() const {
  int socket_bytes = 0;
  ioctl(socket_, FIONREAD, &socket_bytes);
  return input_.size() + socket_bytes;
}

bool SocketStream::IsWritable() const { return PollSocket(socket_, POLLOUT, 0); }

Status SocketStream::CheckPeerIsWaiting(std::string_view reply_prefix) {
  if (!PollSocket(socket_, POLLRDHUP, 0)) return {};
  if (!is_early_byte_unacknowledged_ && early_reply_bytes_.size() < reply_prefix.size()) {
    early_reply_bytes_ += reply_prefix[early_reply_bytes_.size()];
    output_ += early_reply_bytes_.back();
    is_early_byte_unacknowledged_ = true;
  }
  if (!output_.empty()) TrySendBytes({}, /*is_by_reference=*/false);
  int unacknowledged_bytes = 0;
  ioctl(socket_, SIOCOUTQ, &unacknowledged_bytes);
  if (HasOutputFailed() || PollSocket(socket_, POLLHUP, 0)) {
    output_status_ = {StatusCode::kUnavailable, "the client has closed the connection"};
    return output_status_;
  }
  is_early_byte_unacknowledged_ = unacknowledged_bytes > 0 || !output_.empty();
  if (!is_early_byte_unacknowledged_) return {};
  return {StatusCode::kNotReady, "the client may have closed the connection"};
}

void SocketStream::WriteBytes(std::string_view bytes) {
  if (!bytes.starts_with(early_reply_bytes_)) {
    output_status_ = {StatusCode::kUnavailable, "the write failed after the start of its reply"};
    return;
  }
  bytes.remove_prefix(std::exchange(early_reply_bytes_, {}).size());
  if (output_.size() + bytes.size() <= kMaxBufferedOutputBytes) {
    output_ += bytes;
  } else {
    SendBytes(bytes, /*is_by_reference=*/false, [] { return false; });
  }
}

size_t SocketStream::MoveBytes(MutableByteSpan bytes, absl::FunctionRef<bool()> should_stop) {
  if (bytes.size() <= kMaxBufferedOutputBytes) {
    WriteBytes(AsText(bytes));
    return bytes.size();
  }
  size_t sent_size = 0;
  while (sent_size < bytes.size()) {
    const size_t page_offset = reinterpret_cast<uintptr_t>(&bytes[sent_size]) % kHugePageBytes;
    const MutableByteSpan piece = bytes.subspan(
        sent_size, std::min<size_t>(bytes.size() - sent_size, kHugePageBytes - page_offset));
    const bool is_whole_page = piece.size() == kHugePageBytes;
    const size_t size = SendBytes(AsText(piece), is_whole_page, should_stop);
    sent_size += size;
    if (is_whole_page) {
      // The kernel reads the page until the peer has consumed it, so the buffer gets a new one. It
      // is allocated while the peer receives, so that the next fetch does not wait for it.
      CHECK(madvise(piece.data(), kHugePageBytes, MADV_DONTNEED) == 0);
      madvise(piece.data(), kHugePageBytes, MADV_POPULATE_WRITE);
    }
    if (size < piece.size()) break;
  }
  return sent_size;
}

void SocketStream::FinishOutput() {
  SendBytes({}, /*is_by_reference=*/false, [] { return false; });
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
    if (!WaitForEvents(output_.empty() ? POLLIN : POLLIN | POLLOUT, timeout))
      return MakeTimeoutError();
    const ssize_t size = recv(socket_, destination.data(), destination.size(), 0);
    if (size > 0) return static_cast<size_t>(size);
    if (size == 0) return Status(StatusCode::kUnavailable, "the peer closed the connection");
    if (!IsTransientError()) return MakeSystemError("recv");
  }
}

size_t SocketStream::SendBytes(std::string_view bytes, bool is_by_reference,
                               absl::FunctionRef<bool()> should_stop) {
  size_t sent_size = 0;
  while (!HasOutputFailed()) {
    sent_size += TrySendBytes(bytes.substr(sent_size), is_by_reference);
    if ((output_.empty() && sent_size == bytes.size()) || !WaitUntilWritable(should_stop)) break;
  }
  return sent_size;
}

size_t SocketStream::TrySendBytes(std::string_view bytes, bool is_by_reference) {
  std::array<iovec, 2> vectors{
      {{output_.data(), output_.size()}, {const_cast<char*>(bytes.data()), bytes.size()}}};
  std::optional<ssize_t> size;
  if (is_by_reference && output_.empty())
    size = SendByReference(socket_, {&vectors[1], 1}, /*has_more=*/false);
  if (!size) {
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    size = sendmsg(socket_, &message, MSG_NOSIGNAL);
  }
  if (*size < 0) {
    if (!IsTransientError()) output_status_ = MakeSystemError("send");
    return 0;
  }
  const size_t flushed_size = std::min<size_t>(*size, output_.size());
  output_.erase(0, flushed_size);
  return *size - flushed_size;
}

bool SocketStream::WaitUntilWritable(absl::FunctionRef<bool()> should_stop) {
  const TimePoint start_time = Clock::now();
  TimePoint stall_deadline = start_time + stall_timeout_;
  while (!HasOutputFailed() && !should_stop()) {
    if (WaitForEvents(POLLOUT, std::clamp(Clock::now() - start_time, kMinBlockedCheckInterval,
                                          kMaxBlockedCheckInterval)))
      return true;
    if (on_blocked_output_ && on_blocked_output_(Clock::now() - start_time))
      stall_deadline = Clock::now() + stall_timeout_;
    if (Clock::now() >= std::min(stall_deadline, deadline_)) output_status_ = MakeTimeoutError();
  }
  return false;
}

bool SocketStream::WaitForEvents(int events, std::optional<Duration> timeout) const {
  const TimePoint deadline = timeout ? std::min(deadline_, Clock::now() + *timeout) : deadline_;
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    const auto timeout_ms = static_cast<int>(std::min<Duration>(deadline - now, 1h) / 1ms) + 1;
    if (PollSocket(socket_, events, timeout_ms)) return true;
  }
  return false;
}

}  // namespace stripecache
