#include "gateway/socket_stream.h"

#include <poll.h>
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
constexpr size_t kReadAheadBlockBytes = 256 * kKiB;
constexpr Duration kLingerTimeout = 1s;

bool IsTransientError() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

Result<std::string_view> SocketStream::PeekBytes() {
  RETURN_IF_ERROR(FillInput(stall_timeout_));
  return AsText(input_.bytes);
}

Status SocketStream::ReadBytes(MutableByteSpan destination) {
  while (!destination.empty()) {
    size_t size = 0;
    if (input_.bytes.empty()) FlushOutput();
    if (input_.bytes.empty() && read_ahead_blocks_.empty() &&
        destination.size() >= input_block_.size()) {
      ASSIGN_OR_RETURN(size, ReceiveBytes(destination, stall_timeout_));
    } else {
      RETURN_IF_ERROR(FillInput(stall_timeout_));
      size = std::min(destination.size(), input_.bytes.size());
      std::memcpy(destination.data(), input_.bytes.data(), size);
      ConsumeBytes(size);
    }
    destination = destination.subspan(size);
  }
  return {};
}

void SocketStream::WriteBytes(std::string_view bytes) {
  if (!output_status_.IsOk()) return;
  if (output_.size() + bytes.size() <= kMaxBufferedOutputBytes) {
    output_ += bytes;
  } else {
    output_status_ = SendBytes(output_, bytes);
    output_.clear();
  }
}

void SocketStream::MoveBytes(MutableByteSpan bytes) {
  const size_t unaligned_size =
      std::min<size_t>(bytes.size(), -reinterpret_cast<uintptr_t>(bytes.data()) % kHugePageBytes);
  WriteBytes(AsText(bytes.first(unaligned_size)));
  bytes = bytes.subspan(unaligned_size);
  for (; bytes.size() >= kHugePageBytes; bytes = bytes.subspan(kHugePageBytes)) {
    FlushOutput();
    if (!output_status_.IsOk()) return;
    output_status_ = SendPages(bytes.first(kHugePageBytes));
    // The kernel reads the page until the peer has consumed it, so the buffer gets a new one. It is
    // allocated while the peer receives, so that the next fetch does not wait for it.
    CHECK(madvise(bytes.data(), kHugePageBytes, MADV_DONTNEED) == 0);
    madvise(bytes.data(), kHugePageBytes, MADV_POPULATE_WRITE);
  }
  WriteBytes(AsText(bytes));
}

void SocketStream::FinishOutput() {
  FlushOutput();
  shutdown(socket_, SHUT_WR);
  deadline_ = std::min(deadline_, Clock::now() + kLingerTimeout);
  while (ReceiveBytes(input_block_, std::nullopt).IsOk()) continue;
}

Status SocketStream::FillInput(std::optional<Duration> timeout) {
  if (!input_.bytes.empty()) return output_status_;
  input_ = {};
  FlushOutput();
  if (read_ahead_blocks_.empty()) {
    ASSIGN_OR_RETURN(const size_t size, ReceiveBytes(input_block_, timeout));
    input_.bytes = MutableByteSpan(input_block_).first(size);
  } else {
    input_ = std::move(read_ahead_blocks_.front());
    read_ahead_blocks_.pop_front();
  }
  return output_status_;
}

Result<size_t> SocketStream::ReceiveBytes(MutableByteSpan destination,
                                          std::optional<Duration> timeout) {
  RETURN_IF_ERROR(output_status_);
  for (;;) {
    RETURN_IF_ERROR(WaitForEvents(POLLIN, timeout).GetStatus());
    const ssize_t size = recv(socket_, destination.data(), destination.size(), 0);
    if (size > 0) return static_cast<size_t>(size);
    if (size == 0) return Status(StatusCode::kUnavailable, "the peer closed the connection");
    if (!IsTransientError()) return MakeSystemError("recv");
  }
}

void SocketStream::FlushOutput() {
  if (output_status_.IsOk()) output_status_ = SendBytes(output_);
  output_.clear();
}

Status SocketStream::SendBytes(std::string_view first, std::string_view second) {
  while (!first.empty() || !second.empty()) {
    std::array<iovec, 2> vectors{{{const_cast<char*>(first.data()), first.size()},
                                  {const_cast<char*>(second.data()), second.size()}}};
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t size = sendmsg(socket_, &message, MSG_NOSIGNAL);
    if (size < 0) {
      RETURN_IF_ERROR(IsTransientError() ? WaitUntilWritable() : MakeSystemError("sendmsg"));
    } else {
      const size_t first_size = std::min<size_t>(size, first.size());
      first.remove_prefix(first_size);
      second.remove_prefix(size - first_size);
    }
  }
  return {};
}

Status SocketStream::SendPages(MutableByteSpan pages) {
  while (!pages.empty()) {
    const iovec vector{pages.data(), pages.size()};
    const std::optional<ssize_t> size = SendByReference(socket_, {&vector, 1}, vector.iov_len);
    if (!size) return SendBytes(AsText(pages));
    if (*size < 0) {
      RETURN_IF_ERROR(IsTransientError() ? WaitUntilWritable() : MakeSystemError("splice"));
    } else {
      pages = pages.subspan(*size);
    }
  }
  return {};
}

Status SocketStream::WaitUntilWritable() {
  // A connection with a deadline is not authenticated, so it must not draw on the budget.
  for (bool can_read = deadline_ == TimePoint::max();; can_read = ReadAhead()) {
    ASSIGN_OR_RETURN(const int events,
                     WaitForEvents(POLLOUT | (can_read ? POLLIN : 0), stall_timeout_));
    if (events != POLLIN) return {};
  }
}

// Returns false if the input has ended, or if there is no memory for it.
bool SocketStream::ReadAhead() {
  if (read_ahead_blocks_.empty() ||
      read_ahead_blocks_.back().bytes.size() == kReadAheadBlockBytes) {
    if (read_ahead_blocks_.size() * kReadAheadBlockBytes >= budget_.GetLimitBytes() / 4)
      return false;
    Result<Buffer> block = budget_.AllocateBuffer(kReadAheadBlockBytes, 0s);
    if (!block.IsOk()) return false;
    read_ahead_blocks_.push_back({block->bytes.first(0), std::move(block->owner)});
  }
  MutableByteSpan& filled = read_ahead_blocks_.back().bytes;
  const ssize_t size =
      recv(socket_, filled.data() + filled.size(), kReadAheadBlockBytes - filled.size(), 0);
  if (size > 0) filled = {filled.data(), filled.size() + size};
  if (filled.empty()) read_ahead_blocks_.pop_back();
  return size > 0;
}

Result<int> SocketStream::WaitForEvents(int events, std::optional<Duration> timeout) const {
  const TimePoint deadline = timeout ? std::min(deadline_, Clock::now() + *timeout) : deadline_;
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    pollfd descriptor{socket_, static_cast<int16_t>(events), 0};
    const auto timeout_ms = static_cast<int>(std::min<Duration>(deadline - now, 1h) / 1ms) + 1;
    if (poll(&descriptor, 1, timeout_ms) < 0 && errno != EINTR) return MakeSystemError("poll");
    if (descriptor.revents != 0) return descriptor.revents;
  }
  return Status(StatusCode::kUnavailable, "the connection timed out");
}

}  // namespace stripecache
