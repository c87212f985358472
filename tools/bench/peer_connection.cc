#include "bench/peer_connection.h"

#include <absl/strings/numbers.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "common/text.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

constexpr int kCommandTimeoutMilliseconds = 10'000;
constexpr size_t kMaxCommandReplyBytes = 64 * kKiB;
constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kMemcachedValueEnd = "\r\nEND\r\n";

template <typename SegmentList>
absl::InlinedVector<iovec, 4> MakeIoVectors(const SegmentList& segments) {
  absl::InlinedVector<iovec, 4> vectors;
  for (const auto& segment : segments) {
    vectors.push_back({const_cast<std::byte*>(segment.data()), segment.size()});
  }
  return vectors;
}

}  // namespace

void PeerConnection::StartRequest(Segments request, MutableByteSpan value_buffer) {
  if (!socket_.IsValid()) {
    Result<FileDescriptor> socket = StartConnection(address_);
    if (!socket.IsOk()) return;
    socket_ = *std::move(socket);
  }
  state_ = State::kSending;
  unsent_request_ = std::move(request);
  value_buffer_ = value_buffer;
  line_.clear();
  SendRequest();
}

uint64_t PeerConnection::AdvanceTransfer() {
  if (state_ == State::kReceivingLine) return ReceiveLine();
  if (state_ == State::kValueAnnounced || state_ == State::kReceivingValue) return ReceiveValue();
  if (state_ == State::kSending) SendRequest();
  return 0;
}

void PeerConnection::CancelRequest() {
  if (IsBusy()) CloseSocket();
}

pollfd PeerConnection::GetPollEvent() const {
  return {.fd = IsBusy() ? socket_.Get() : -1,
          .events = static_cast<int16_t>(state_ == State::kSending ? POLLOUT : POLLIN)};
}

Result<std::string> PeerConnection::ExecuteCommand(const std::string& command) {
  std::string value(kMaxCommandReplyBytes, '\0');
  StartRequest({AsBytes(command), AsBytes(kLineEnd)}, std::as_writable_bytes(std::span(value)));
  while (IsBusy()) {
    pollfd event = GetPollEvent();
    if (state_ != State::kValueAnnounced && poll(&event, 1, kCommandTimeoutMilliseconds) == 0) {
      CloseSocket();
    }
    AdvanceTransfer();
  }
  if (state_ != State::kSucceeded) {
    return MakeError(StatusCode::kUnavailable, "{} to {} failed: {}", QuoteText(command),
                     FormatAddress(address_), state_ == State::kClosed ? "no reply" : line_);
  }
  return line_.starts_with('$') ? value.substr(0, GetValueSize()) : line_;
}

void PeerConnection::SendRequest() {
  auto vectors = MakeIoVectors(unsent_request_);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const uint64_t sent_bytes = CheckTransfer(sendmsg(socket_.Get(), &message, MSG_NOSIGNAL));
  unsent_request_ = SliceSegments(unsent_request_, sent_bytes, UINT64_MAX);
  if (unsent_request_.empty()) state_ = State::kReceivingLine;
}

uint64_t PeerConnection::ReceiveLine() {
  std::array<char, 4096> buffer;
  const uint64_t size = CheckTransfer(recv(socket_.Get(), buffer.data(), buffer.size(), 0));
  line_.append(buffer.data(), size);
  if (const size_t end = line_.find(kLineEnd); end != std::string::npos) {
    bytes_after_line_.assign(line_, end + kLineEnd.size());
    line_.resize(end);
    ParseLine();
  }
  return size;
}

// No first line is valid in both protocols, so one parser serves both.
void PeerConnection::ParseLine() {
  const bool is_memcached_value = line_.starts_with("VALUE ");  // VALUE key flags size
  if (line_ == "$-1" || line_ == "END") {
    state_ = State::kMissed;
  } else if (is_memcached_value || line_.starts_with('$')) {
    size_t size = 0;
    if (!absl::SimpleAtoi(line_.substr(line_.find_last_of(" $") + 1), &size) ||
        size > value_buffer_.size()) {
      return CloseSocket();
    }
    value_buffer_ = value_buffer_.first(size);
    unfilled_reply_ = {
        value_buffer_,
        std::span(terminator_).first((is_memcached_value ? kMemcachedValueEnd : kLineEnd).size())};
    state_ = State::kValueAnnounced;
  } else {
    const bool is_error = line_.starts_with('-') || line_.find("ERROR") != std::string::npos;
    state_ = is_error ? State::kRejected : State::kSucceeded;
  }
}

uint64_t PeerConnection::ReceiveValue() {
  if (std::exchange(state_, State::kReceivingValue) == State::kValueAnnounced) {
    const ByteSpan received = AsBytes(bytes_after_line_);
    std::copy_n(received.begin(), std::min(received.size(), GetValueSize()), value_buffer_.begin());
    unfilled_reply_ = SliceSegments(unfilled_reply_, received.size(), UINT64_MAX);
  }
  uint64_t size = 0;
  if (!unfilled_reply_.empty()) {
    const auto vectors = MakeIoVectors(unfilled_reply_);
    size = CheckTransfer(readv(socket_.Get(), vectors.data(), static_cast<int>(vectors.size())));
    unfilled_reply_ = SliceSegments(unfilled_reply_, size, UINT64_MAX);
  }
  if (unfilled_reply_.empty()) state_ = State::kSucceeded;
  return size;
}

uint64_t PeerConnection::CheckTransfer(ssize_t result) {
  if (result > 0) return result;
  if (result == 0 || errno != EAGAIN) CloseSocket();
  return 0;
}

void PeerConnection::CloseSocket() {
  ResetOnClose(socket_.Get());
  socket_ = {};
  state_ = State::kClosed;
}

}  // namespace stripecache
