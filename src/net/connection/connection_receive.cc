// The receive path of a Connection.
#include <algorithm>
#include <cstring>

#include "common/text.h"
#include "net/connection/connection.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

// Bounds the time for which one connection's reads keep the loop from the others.
constexpr uint64_t kMaxBytesPerReceive = 512 * kKiB;
// A smaller payload is sent whole before a cancellation could arrive.
constexpr uint64_t kMinCancelledBytes = 64 * kKiB;
// Holds a request from each of the calls that a client runs at once.
constexpr size_t kMaxDeferredBytes = 256 * kKiB;
constexpr Duration kArrivalCheckInterval = 250us;
constexpr size_t kShortReadBytes = 2 * kKiB;

}  // namespace

bool Connection::IsReceiving() const {
  return !unparsed_input_.empty() || parser_.GetRemainingData().body_size > 0 ||
         !incoming_payloads_.empty();
}

// Continues in FinishTransfer if it queues a read.
void Connection::ReceiveInput() {
  if (is_readable_ && !IsEstablished()) is_readable_ = NegotiateTransport();
  if (transfer_) return;
  while (true) {
    if (std::exchange(has_unhandled_read_, false)) ParseInput();
    if (!is_readable_ || HasFailed() || is_input_paused_ || context_.is_iteration_ended ||
        received_bytes_ - reported_received_bytes_ >= kMaxBytesPerReceive) {
      break;
    }
    StartRead();
    if (transfer_) return;
  }
  is_readable_ = false;
  if (!receive_error_.IsOk()) Fail(ConvertReadError(receive_error_));
  context_.environment->AddToCounter("net.received_bytes",
                                     received_bytes_ - reported_received_bytes_);
  reported_received_bytes_ = received_bytes_;
  UpdateReceiveThreshold();
  ReportPayloadProgress();
}

void Connection::StartRead() {
  const FrameHeader& frame = parser_.GetRemainingData();
  StreamRead read{.frame_bytes = frame.body_size};
  uint64_t payload_bytes = 0;
  if (frame.body_size == 0) {
    // The loop copies the payload bytes that this read brings.
    if (context_.has_io_threads && unparsed_input_.size() < kShortReadBytes)
      read.max_input_bytes = kShortReadBytes;
  } else if (const IncomingPayload* payload = FindIncomingPayload(frame.id)) {
    read.sink = payload->receiver.sink.get();
    read.guard = payload->receiver.guard;
    payload_bytes = payload->remaining_bytes;
  }
  if (ShouldQueueTransfer()) return QueueTransfer(std::move(read), payload_bytes);
  read.MoveBytes(*stream_);
  RecordRead(read);
}

void Connection::RecordRead(StreamRead& read) {
  if (const size_t size = read.data_bytes + read.input.size(); size > 0) {
    received_bytes_ += size;
    last_receive_time_ = std::chrono::steady_clock::now();
    context_.receive_rate.RecordBytes(last_receive_time_, size);
  }
  if (read.data_bytes > 0) {
    const FrameHeader& frame = parser_.GetRemainingData();
    is_acknowledgement_due_ |= (frame.flags & kZeroCopyFlag) != 0;
    if (!read.is_discarded) FindIncomingPayload(frame.id)->CountBytes(read.data_bytes);
    parser_.SkipDataBytes(read.data_bytes);
  }
  if (unparsed_input_.empty()) {
    unparsed_input_ = std::move(read.input);
  } else {
    unparsed_input_.append(read.input);
  }
  if (!read.status.IsOk()) receive_error_ = read.status;
  is_readable_ = read.may_have_more;
  has_unhandled_read_ = true;
}

Status Connection::ConvertReadError(Status error) const {
  if (!send_error_.IsOk()) return send_error_;
  if (error.GetCode() != StatusCode::kUnavailable || !IsReceiving()) return error;
  return MakeError(StatusCode::kCorrupt, "truncated frame or payload: the input ends at offset {}",
                   received_bytes_);
}

void Connection::UpdateReceiveThreshold() {
  const size_t frame_bytes = parser_.GetRemainingData().body_size;
  const int size_bytes = context_.receive_rate.ChooseThreshold(
      frame_bytes - std::min(frame_bytes, stream_->GetUndecodedBytes()), stream_->IsEncrypted());
  if (std::exchange(receive_threshold_bytes_, size_bytes) != size_bytes)
    SetReceiveThreshold(socket_->Get(), size_bytes);
}

// Bytes below the receive threshold cause no event, but show that the peer is sending.
TimePoint Connection::GetLastReceiveTime() {
  if (transfer_ && !transfer_->IsWrite()) return std::chrono::steady_clock::now();
  if (receive_threshold_bytes_ == 1 || !socket_ || incoming_payloads_.empty())
    return last_receive_time_;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now - std::max(last_receive_time_, arrival_check_time_) >= kArrivalCheckInterval) {
    arrival_check_time_ = now;
    const uint64_t previous_bytes = std::max(arrived_bytes_, received_bytes_);
    arrived_bytes_ = received_bytes_ + GetUnreadBytes(socket_->Get());
    if (arrived_bytes_ > previous_bytes) last_receive_time_ = now;
  }
  return last_receive_time_;
}

void Connection::IncomingPayload::CountBytes(size_t size) {
  if (size == 0) return;
  remaining_bytes -= size;
  has_unreported_bytes = true;
}

void Connection::ParseInput() {
  if (!IsEstablished()) CheckPreSharedKey();
  std::string_view input = unparsed_input_;
  while (!input.empty() && !HasFailed() && deferred_requests_.size() < kMaxDeferredBytes) {
    const Result<std::optional<Frame>> frame = parser_.ParseFrame(input, GetMaxMessageBodyBytes());
    if (frame.IsOk() && !frame->has_value()) break;
    Status status = frame.IsOk() ? HandleFrame(**frame) : frame.GetStatus();
    if (!status.IsOk()) Fail(std::move(status));
  }
  is_input_paused_ = deferred_requests_.size() >= kMaxDeferredBytes;
  if (is_input_paused_) context_.environment->CountEvent("net.input_paused");
  if (input.size() < unparsed_input_.size()) std::string(input).swap(unparsed_input_);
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
  ASSIGN_OR_RETURN(
      const std::string response,
      handshake_->HandleFrame(frame, context_.credentials, stream_->GetChannelBinding()));
  send_queue_.EnqueueHandshakeFrame(response);
  if (handshake_->IsComplete()) {
    if (handshake_->GetTransport() == Transport::kTls)
      context_.environment->CountEvent("net.tls_handshake");
    peer_ = handshake_->GetPeer();
    peer_release_ = handshake_->GetPeerRelease();
    handshake_.reset();
    // Without a token, the first requests did not wait for the handshake.
    if (!response.empty()) establishment_time_ = std::chrono::steady_clock::now();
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
