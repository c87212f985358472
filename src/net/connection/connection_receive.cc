// The receive path of a Connection.
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/text.h"
#include "net/connection/connection.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

// Bounds the time for which one connection's reads keep the loop from the others.
constexpr uint64_t kMaxBytesPerReceive = 512 * kKiB;
// The sink verifies each read while it is still in the core's cache.
constexpr size_t kMaxBytesPerRead = 512 * kKiB;
constexpr size_t kMaxThresholdBytes = kMiB;
// A smaller payload is sent whole before a cancellation could arrive.
constexpr uint64_t kMinCancelledBytes = 64 * kKiB;
// Holds a request from each of the calls that a client runs at once.
constexpr size_t kMaxDeferredBytes = 256 * kKiB;
constexpr size_t kFrameBufferBytes = 32 * kKiB;
constexpr Duration kArrivalCheckInterval = 250us;
constexpr size_t kShortReadBytes = 2 * kKiB;

// Reads the rest of a data frame into its sink, as far as it has arrived.
struct DataFrameRead {
  void ReadBytes(ByteStream& stream, PayloadSink& sink, size_t frame_bytes) {
    while (data_size < frame_bytes) {
      const MutableByteSpan buffer = sink.GetBuffer();
      if (buffer.empty()) {
        status = {StatusCode::kCorrupt, "the payload is larger than its buffer"};
        return;
      }
      // The read that ends a frame also gets the next header, so a payload is never copied twice.
      const size_t expected_size =
          std::min({buffer.size(), frame_bytes - data_size, kMaxBytesPerRead});
      std::array vectors = {
          iovec{buffer.data(), expected_size},
          iovec{next_header.data(),
                data_size + expected_size == frame_bytes ? next_header.size() : 0}};
      const size_t size = GetSize(stream.ReadBytes(vectors));
      next_header_size = size - std::min(size, expected_size);
      if (size > 0) sink.CommitBytes(size - next_header_size);
      data_size += size - next_header_size;
      if (size < expected_size) return;
    }
  }

  size_t GetSize(const Result<size_t>& result) {
    status = result.GetStatus();
    return result.IsOk() ? *result : 0;
  }

  size_t data_size = 0;
  std::array<char, sizeof(FrameHeader)> next_header{};
  size_t next_header_size = 0;
  Status status;
};

}  // namespace

bool Connection::IsReceiving() const {
  return !unparsed_input_.empty() || parser_.GetRemainingData().body_size > 0 ||
         !incoming_payloads_.empty();
}

void Connection::ReceiveInput(uint32_t events) {
  if (is_input_paused_ && (events & (EPOLLHUP | EPOLLERR)) != 0) {
    Fail({StatusCode::kUnavailable, "reset by the peer"});
  }
  if (!IsEstablished() && !NegotiateTransport()) return;
  is_reading_ = true;
  while (!HasFailed() && !is_input_paused_ && !context_.is_iteration_ended &&
         received_bytes_ - reported_received_bytes_ < kMaxBytesPerReceive) {
    if (!(parser_.GetRemainingData().body_size > 0 ? ReadDataFrame() : ReadFrames())) break;
  }
  is_reading_ = false;
  if (!receive_error_.IsOk()) Fail(receive_error_);
  if (!unparsed_input_.empty()) ParseInput({});
  context_.environment->AddToCounter("net.received_bytes",
                                     received_bytes_ - reported_received_bytes_);
  reported_received_bytes_ = received_bytes_;
  ReportPayloadProgress();
}

// Bytes below the receive threshold cause no event, but show that the peer is sending.
TimePoint Connection::GetLastReceiveTime() {
  if (receive_threshold_bytes_ == 1 || !socket_ || incoming_payloads_.empty())
    return last_receive_time_;
  const TimePoint now = std::chrono::steady_clock::now();
  if (is_reading_) return now;
  if (now - std::max(last_receive_time_, arrival_check_time_) >= kArrivalCheckInterval) {
    arrival_check_time_ = now;
    const uint64_t previous_bytes = std::max(arrived_bytes_, received_bytes_);
    arrived_bytes_ = received_bytes_ + GetUnreadBytes(socket_->Get());
    if (arrived_bytes_ > previous_bytes) last_receive_time_ = now;
  }
  return last_receive_time_;
}

size_t Connection::CheckReadResult(const Result<size_t>& result) {
  if (result.IsOk()) {
    received_bytes_ += *result;
    if (*result > 0) last_receive_time_ = std::chrono::steady_clock::now();
    return *result;
  }
  if (!send_error_.IsOk()) {
    receive_error_ = send_error_;
  } else if (result.GetCode() == StatusCode::kUnavailable && IsReceiving()) {
    receive_error_ =
        MakeError(StatusCode::kCorrupt, "truncated frame or payload: the input ends at offset {}",
                  received_bytes_);
  } else {
    receive_error_ = result.GetStatus();
  }
  return 0;
}

bool Connection::ReadFrames() {
  std::array<char, kFrameBufferBytes> buffer;
  // The payload bytes that this read brings are copied with the loop's mutex.
  iovec vector{buffer.data(), context_.has_io_threads && unparsed_input_.size() < kShortReadBytes
                                  ? kShortReadBytes
                                  : buffer.size()};
  Result<size_t> result = 0;
  {
    const TransferLock::Section section(&read_lock_);
    result = stream_->ReadBytes({&vector, 1});
  }
  const size_t size = CheckReadResult(result);
  ParseInput({buffer.data(), size});
  return size == vector.iov_len;
}

bool Connection::ReadDataFrame() {
  const FrameHeader frame = parser_.GetRemainingData();
  is_acknowledgement_due_ |= (frame.flags & kZeroCopyFlag) != 0;
  IncomingPayload* payload = FindIncomingPayload(frame.id);
  const std::shared_ptr<PayloadSink> sink = payload != nullptr ? payload->receiver.sink : nullptr;
  if (sink && context_.on_transfer) context_.on_transfer(payload->remaining_bytes);
  BufferGuard* const guard = sink ? payload->receiver.guard : nullptr;
  DataFrameRead read;
  // On a fast link, a wakeup for each burst of packets costs more than the copy of its bytes.
  const size_t max_threshold_bytes = context_.has_io_threads ? kMaxThresholdBytes : 1;
  const int previous_threshold_bytes = receive_threshold_bytes_;
  int threshold_bytes = 1;
  {
    const TransferLock::Section section(&read_lock_);
    if (const BufferAccess access(guard); sink && access.IsAllowed()) {
      read.ReadBytes(*stream_, *sink, frame.body_size);
    } else {
      read.data_size = read.GetSize(stream_->DiscardBytes(frame.body_size));
    }
    const size_t arrived_bytes = read.data_size + stream_->GetUndecodedBytes();
    const size_t missing_bytes = frame.body_size - std::min<size_t>(frame.body_size, arrived_bytes);
    threshold_bytes = static_cast<int>(std::clamp<size_t>(missing_bytes, 1, max_threshold_bytes));
    if (threshold_bytes != previous_threshold_bytes)
      SetReceiveThreshold(socket_->Get(), threshold_bytes);
  }
  receive_threshold_bytes_ = threshold_bytes;
  CheckReadResult(read.data_size + read.next_header_size);
  parser_.SkipDataBytes(read.data_size);
  // A callback on another thread may have cancelled the call, which also ends its guard.
  payload = FindIncomingPayload(frame.id);
  if (payload != nullptr && (guard == nullptr || !guard->IsRevoked()))
    payload->CountBytes(read.data_size);
  if (!read.status.IsOk()) CheckReadResult(read.status);
  if (read.next_header_size > 0)
    receive_error_ = ParseNextHeader({read.next_header.data(), read.next_header_size});
  return receive_error_.IsOk() && (sink ? read.next_header_size == read.next_header.size()
                                        : read.data_size == frame.body_size);
}

Status Connection::ParseNextHeader(std::string_view bytes) {
  if (bytes.size() < sizeof(FrameHeader) ||
      static_cast<FrameKind>(bytes.front()) != FrameKind::kData) {
    unparsed_input_ = bytes;
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<Frame> frame, parser_.ParseFrame(bytes, 0));
  return HandleDataFrame(*frame);
}

void Connection::IncomingPayload::CountBytes(size_t size) {
  if (size == 0) return;
  remaining_bytes -= size;
  has_unreported_bytes = true;
}

void Connection::ParseInput(std::string_view new_bytes) {
  const bool is_buffered = !unparsed_input_.empty();
  std::string_view input = is_buffered ? unparsed_input_.append(new_bytes) : new_bytes;
  while (!input.empty() && !HasFailed() && deferred_requests_.size() < kMaxDeferredBytes) {
    const Result<std::optional<Frame>> frame = parser_.ParseFrame(input, GetMaxMessageBodyBytes());
    if (frame.IsOk() && !frame->has_value()) break;
    Status status = frame.IsOk() ? HandleFrame(**frame) : frame.GetStatus();
    if (!status.IsOk()) Fail(std::move(status));
  }
  is_input_paused_ = deferred_requests_.size() >= kMaxDeferredBytes;
  if (is_input_paused_) context_.environment->CountEvent("net.input_paused");
  if (!is_buffered || input.size() < unparsed_input_.size()) {
    std::string(input).swap(unparsed_input_);
  }
}

size_t Connection::GetMaxMessageBodyBytes() const {
  if (!IsEstablished()) return kMaxControlBodyBytes;
  return IsOutgoing() || peer_.role == Role::kNode ? kMaxMessageBodyBytes
                                                   : kMaxClientRequestBodyBytes;
}

Status Connection::HandleFrame(const Frame& frame) {
  if (frame.header.kind == FrameKind::kError && IsOutgoing()) {
    ASSIGN_OR_RETURN(const ErrorFrameBody error, Deserialize<ErrorFrameBody>(frame.body));
    return {GetCallerStatusCode(error.code), EscapeText(error.message)};
  }
  if (!IsEstablished()) return HandleHandshakeFrame(frame);
  switch (frame.header.kind) {
    case FrameKind::kMessage:
      return HandleMessageFrame(frame);
    case FrameKind::kData:
      return HandleDataFrame(frame);
    case FrameKind::kCancel:
      HandleCancelFrame(frame.header.id);
      return {};
    case FrameKind::kAcknowledge:
      return send_queue_.HandleAcknowledgement(frame.header.id);
    default:
      return MakeError(StatusCode::kCorrupt, "malformed frame: kind {} after the handshake",
                       static_cast<int>(frame.header.kind));
  }
}

Status Connection::HandleHandshakeFrame(const Frame& frame) {
  ASSIGN_OR_RETURN(const std::string channel_binding, stream_->ExportChannelBinding());
  ASSIGN_OR_RETURN(const std::string response,
                   handshake_->HandleFrame(frame, context_.credentials, channel_binding));
  send_queue_.EnqueueHandshakeFrame(response);
  if (handshake_->IsComplete()) {
    if (handshake_->GetTransport() == Transport::kTls)
      context_.environment->CountEvent("net.tls_handshake");
    peer_ = handshake_->GetPeer();
    peer_release_ = handshake_->GetPeerRelease();
    handshake_.reset();
    send_queue_.SetSuspended(false);
  }
  return {};
}

Status Connection::HandleMessageFrame(const Frame& frame) {
  const uint64_t call_id = frame.header.id;
  IncomingMessage message{frame.header.message_type, frame.body.substr(sizeof(uint64_t))};
  message.sender_release = peer_release_;
  std::memcpy(&message.payload_size, frame.body.data(), sizeof(uint64_t));
  if (message.payload_size == 0 && HasBackpressure()) {
    AppendMessageFrame(deferred_requests_, call_id, message.type, message.body, 0);
    return {};
  }
  if (message.payload_size > 0) {
    if (call_id == kNoticeId || FindIncomingPayload(call_id) != nullptr) {
      return MakeError(StatusCode::kCorrupt,
                       "malformed frame: a payload has call id {}, which is zero or in use",
                       call_id);
    }
    if (incoming_payloads_.size() == kMaxPayloadCount) ReportPayloadProgress();
    if (incoming_payloads_.size() == kMaxPayloadCount) {
      return MakeError(StatusCode::kCorrupt, "more than {} unfinished payloads", kMaxPayloadCount);
    }
  }
  PayloadReceiver receiver = context_.on_message(*this, call_id, message);
  if (receiver.sink == nullptr) {
    if (message.payload_size >= kMinCancelledBytes) SendCancel(call_id);
  } else if (message.payload_size > 0) {
    incoming_payloads_.push_back({call_id, message.payload_size, std::move(receiver)});
  } else if (receiver.on_complete) {
    receiver.on_complete({});
  }
  return {};
}

void Connection::HandleDeferredRequests() {
  std::string_view input = deferred_requests_;
  while (!input.empty() && !HasFailed() && !HasBackpressure()) {
    Status status = HandleMessageFrame(**FrameParser().ParseFrame(input, kMaxMessageBodyBytes));
    if (!status.IsOk()) Fail(std::move(status));
  }
  std::string(input).swap(deferred_requests_);
}

Status Connection::HandleDataFrame(const Frame& frame) {
  is_acknowledgement_due_ |= (frame.header.flags & kZeroCopyFlag) != 0;
  IncomingPayload* payload = FindIncomingPayload(frame.header.id);
  if (payload == nullptr) return {};  // Cancelled.
  if (frame.header.body_size > payload->remaining_bytes) {
    return MakeError(StatusCode::kCorrupt,
                     "malformed frame: {} data bytes exceed the remaining payload size {}",
                     frame.header.body_size, payload->remaining_bytes);
  }
  const BufferAccess access(payload->receiver.guard);
  for (std::string_view bytes = frame.body; access.IsAllowed() && !bytes.empty();) {
    const MutableByteSpan buffer = payload->receiver.sink->GetBuffer();
    if (buffer.empty()) return {StatusCode::kCorrupt, "the payload is larger than its buffer"};
    const size_t size = std::min(buffer.size(), bytes.size());
    std::memcpy(buffer.data(), bytes.data(), size);
    payload->receiver.sink->CommitBytes(size);
    payload->CountBytes(size);
    bytes.remove_prefix(size);
  }
  return {};
}

void Connection::HandleCancelFrame(uint64_t call_id) {
  send_queue_.CancelPayload(call_id, /*must_release=*/false);
  IncomingPayload* payload = FindIncomingPayload(call_id);
  // From a server, the frame only rejects the request's payload. The reply is unaffected.
  if (IsOutgoing() || payload == nullptr || payload->remaining_bytes == 0) return;
  const PayloadReceiver receiver = RemoveIncomingPayload(*payload);
  if (receiver.on_complete) {
    receiver.on_complete({StatusCode::kUnavailable, "the client cancelled the call"});
  }
}

Connection::IncomingPayload* Connection::FindIncomingPayload(uint64_t call_id) {
  const auto payload = std::ranges::find(incoming_payloads_, call_id, &IncomingPayload::call_id);
  return payload == incoming_payloads_.end() ? nullptr : &*payload;
}

PayloadReceiver Connection::RemoveIncomingPayload(IncomingPayload& payload) {
  PayloadReceiver receiver = std::move(payload.receiver);
  incoming_payloads_.erase(incoming_payloads_.begin() + (&payload - incoming_payloads_.data()));
  if (incoming_payloads_.empty()) incoming_payloads_.shrink_to_fit();
  return receiver;
}

void Connection::ReportPayloadProgress() {
  // A callback may cancel any call, its own included, so each iteration searches again.
  while (true) {
    const auto payload =
        std::ranges::find(incoming_payloads_, true, &IncomingPayload::has_unreported_bytes);
    if (payload == incoming_payloads_.end()) return;
    payload->has_unreported_bytes = false;
    if (payload->remaining_bytes == 0) {
      const PayloadReceiver receiver = RemoveIncomingPayload(*payload);
      if (receiver.on_complete) receiver.on_complete({});
    } else if (const std::function<void()> on_progress = payload->receiver.on_progress) {
      on_progress();
    }
  }
}

}  // namespace stripecache
