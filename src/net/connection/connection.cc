// The life cycle and the send path of a Connection.
#include "net/connection/connection.h"

#include <sys/epoll.h>

#include "net/connection/socket.h"

namespace stripecache {
namespace {

// Bounds the time for which one connection's writes keep the loop from the others.
constexpr uint64_t kMaxBytesPerFlush = kMiB;

}  // namespace

Connection::Connection(ConnectionContext& context, FileDescriptor socket,
                       std::optional<Address> server_address)
    : context_(context), server_address_(server_address) {
  socket_.emplace(std::move(socket), context.epoll,
                  IsOutgoing() ? context.connection_limit.get() : nullptr);
  const bool uses_tls = IsOutgoing() && context.credentials.GetTls().IsUsedFor(*server_address);
  StartStream(uses_tls ? Transport::kTls : Transport::kPlain);
}

Status Connection::SendMessage(uint64_t call_id, const OutgoingMessage& message) {
  if (HasFailed()) return {};
  ScheduleFlush();
  // The peer needs it only to reuse pages cheaply, which is not worth a system call of its own.
  if (is_acknowledgement_due_) SendAcknowledgement();
  return send_queue_.EnqueueMessage(call_id, message);
}

void Connection::CancelCall(uint64_t call_id) {
  if (transfer_ && call_id == (transfer_->IsWrite() ? send_queue_.GetCurrentCallId()
                                                    : parser_.GetRemainingData().id)) {
    ReclaimStream();
  }
  bool is_unfinished = send_queue_.CancelPayload(call_id, /*must_release=*/true);
  if (IncomingPayload* payload = FindIncomingPayload(call_id)) {
    is_unfinished |= payload->remaining_bytes > 0;
    RemoveIncomingPayload(*payload);
  }
  if (is_unfinished) SendCancel(call_id);
}

void Connection::SendCancel(uint64_t call_id) {
  if (HasFailed()) return;
  context_.environment->CountEvent("net.payload_cancelled");
  send_queue_.EnqueueFrame(EncodeFrame(FrameKind::kCancel, call_id));
  ScheduleFlush();
}

void Connection::SendAcknowledgement() {
  is_acknowledgement_due_ = false;
  send_queue_.EnqueueFrame(EncodeFrame(FrameKind::kAcknowledge, received_bytes_),
                           /*is_urgent=*/false);
  ScheduleFlush();
}

void Connection::AddExpectedReplies(int count) {
  expected_reply_count_ += count;
  ScheduleFlush();
}

void Connection::ScheduleFlush() {
  if (!socket_ || std::exchange(is_flush_scheduled_, true)) return;
  context_.flush_queue.push_back(shared_from_this());
}

bool Connection::AcquireSocket() {
  if (!socket_) return false;
  const PolledSocket::State state = socket_->Acquire();
  if (state != PolledSocket::State::kClosed) return state == PolledSocket::State::kAcquired;
  if (!HasFailed()) context_.environment->CountEvent("net.connection_evicted");
  Fail({StatusCode::kUnavailable, "closed at the connection limit"});
  return false;
}

void Connection::ResumeSocket() {
  if (AcquireSocket()) stream_->ReplaceDescriptor(socket_->Get());
  ScheduleFlush();
}

void Connection::HandleEvents(uint32_t events) {
  if (!AcquireSocket()) return;
  socket_->RecordEvent();
  if (is_input_paused_ && (events & (EPOLLHUP | EPOLLERR)) != 0) {
    Fail({StatusCode::kUnavailable, "reset by the peer"});
  }
  is_readable_ |= events != EPOLLOUT;
  // Otherwise the event would repeat until the transfer ends.
  if (transfer_) return WatchEvents(EPOLLONESHOT);
  if (is_readable_) ReceiveInput();
  if ((events & EPOLLOUT) != 0 && !HasFailed()) WriteQueuedBytes();
  ScheduleFlush();
}

void Connection::Flush() {
  const bool has_socket = AcquireSocket();
  is_flush_scheduled_ = false;
  if (!has_socket || HasFailed() || transfer_) return;
  if (is_readable_ || has_unhandled_read_) ReceiveInput();
  if (!is_write_postponed_ && !HasFailed()) WriteQueuedBytes();
  if (transfer_) return;
  is_write_postponed_ = false;
  if (!deferred_requests_.empty() && !HasBackpressure()) {
    HandleDeferredRequests();
    ParseInput();
    ReportPayloadProgress();
  }
  WatchEvents((is_input_paused_ ? 0 : uint32_t{EPOLLIN}) |
              (send_queue_.HasSendableBytes() ? uint32_t{EPOLLOUT} : 0) |
              (context_.has_io_threads ? uint32_t{EPOLLONESHOT} : 0));
  UpdateStatistics();
  if (expected_reply_count_ == 0 && incoming_payloads_.empty() && !send_queue_.HasSendableBytes()) {
    socket_->MarkIdle();
  }
}

void Connection::WatchEvents(uint32_t events) {
  if (!socket_->WatchEvents(events, this)) Fail(MakeSystemError("epoll_ctl"));
}

void Connection::WriteQueuedBytes() {
  if (transfer_ || !send_error_.IsOk() || !send_queue_.HasSendableBytes()) return;
  if (ShouldQueueTransfer()) {
    return QueueTransfer(send_queue_.PrepareWrite(*stream_), send_queue_.GetSendablePayloadBytes());
  }
  send_error_ = send_queue_.WriteToStream(*stream_, kMaxBytesPerFlush);
  is_write_postponed_ = true;
}

void Connection::QueueTransfer(StreamTransfer::Operation operation, uint64_t payload_bytes) {
  transfer_ =
      std::make_shared<StreamTransfer>(*this, *stream_, std::move(operation), payload_bytes);
  context_.queue_transfer(transfer_);
}

void Connection::ReclaimStream() {
  const std::shared_ptr<StreamTransfer> transfer = std::move(transfer_);
  if (transfer == nullptr) return;
  ScheduleFlush();
  StreamTransfer::Operation& operation = transfer->Reclaim();
  if (auto* read = std::get_if<StreamRead>(&operation)) return RecordRead(*read);
  send_error_ = send_queue_.FinishWrite(std::get<StreamWrite>(operation));
}

void Connection::FinishTransfer() {
  const std::shared_ptr<StreamTransfer> transfer = transfer_;
  ReclaimStream();
  // After a data frame, the event for the next one also reports the replies.
  if (const auto* write = std::get_if<StreamWrite>(&transfer->Reclaim()))
    is_write_postponed_ = !write->IsComplete() || !write->data.empty();
  if (has_unhandled_read_) ReceiveInput();
}

void Connection::UpdateStatistics() {
  const uint64_t sent_bytes = send_queue_.GetSentBytes();
  context_.sent_bytes += sent_bytes - std::exchange(reported_sent_bytes_, sent_bytes);
  context_.buffered_bytes -= buffered_bytes_;
  buffered_bytes_ = sizeof *this + send_queue_.GetAllocatedBytes() + unparsed_input_.capacity() +
                    deferred_requests_.capacity() + stream_->GetAllocatedBytes() +
                    incoming_payloads_.capacity() * sizeof(IncomingPayload);
  context_.buffered_bytes += buffered_bytes_;
}

bool Connection::StallDetector::IsStalled(bool is_waiting, uint64_t byte_count) {
  const bool has_progress = std::exchange(previous_byte_count, byte_count) != byte_count;
  check_count = is_waiting && !has_progress ? check_count + 1 : 0;
  return check_count >= kMaxStalledCheckCount;
}

void Connection::CheckProgress() {
  if (HasFailed()) return;
  // A link that has become slow must not look stalled.
  if (receive_threshold_bytes_ > 1) {
    is_readable_ = true;
    ScheduleFlush();
  }
  const bool is_sending = send_queue_.HasSendableBytes();
  const bool is_silent = received_bytes_ == receive_stall_.previous_byte_count;
  const bool is_revoked = context_.credentials.IsRevoked(peer_);
  const bool is_overdue = authentication_stall_.IsStalled(!IsEstablished() || is_revoked, 0);
  const auto fail = [this](std::string_view counter, const char* message) {
    context_.environment->CountEvent(counter);
    Fail({StatusCode::kUnavailable, message});
  };
  // The client of a revoked token may have a newer one, so its transfers get time to finish and the
  // status tells it to reconnect.
  if (is_revoked && (is_overdue || (!is_sending && !IsReceiving()))) {
    fail("net.token_revoked", "the token of this connection has been revoked");
  } else if (is_overdue) {
    fail("net.handshake_timeout", "timeout during the handshake");
  } else if (send_stall_.IsStalled(is_sending, send_queue_.GetSentBytes())) {
    fail("net.send_timeout", "timeout: the receiver has stopped reading");
  } else if (receive_stall_.IsStalled(IsReceiving() && !is_input_paused_, received_bytes_)) {
    fail("net.receive_timeout", "timeout: the rest of a truncated frame or payload did not arrive");
  } else if (is_sending) {
    // EPOLLOUT needs a third of the send buffer to be free, which takes a slow reader too long.
    ScheduleFlush();
  } else if (expected_reply_count_ > 0 && is_silent && IsEstablished()) {
    // Only a send reveals a half-open connection, by a reset or by the retransmission timeout.
    SendAcknowledgement();
  }
}

void Connection::Fail(Status status) {
  if (HasFailed()) return;
  if (status.GetCode() == StatusCode::kCorrupt) {
    context_.environment->CountEvent("net.protocol_error");
  } else if (status.GetCode() == StatusCode::kUnauthenticated) {
    context_.environment->CountEvent("net.authentication_failed");
  }
  failure_ = std::move(status);
  ScheduleFlush();
}

bool Connection::FailIfUnacknowledged() {
  ScheduleFlush();  // Releases the socket.
  if (!AcquireSocket() || !HasUnacknowledgedPackets(socket_->Get())) return false;
  context_.environment->CountEvent("net.unacknowledged_connection_closed");
  ResetOnClose(socket_->Get());
  Fail({StatusCode::kUnavailable, "the host does not acknowledge packets"});
  return true;
}

StatusCode Connection::GetCallerStatusCode(StatusCode code) {
  const bool is_rejection = code == StatusCode::kUnauthenticated || code == StatusCode::kNotMember;
  return is_rejection ? code : StatusCode::kUnavailable;
}

Status Connection::GetFailure() const {
  const StatusCode code = failure_.GetCode();
  return MakeError(
      code == StatusCode::kRefused ? code : GetCallerStatusCode(code), "connection to {}: {}",
      IsOutgoing() ? FormatAddress(*server_address_) : "the client", failure_.GetMessage());
}

void Connection::Close(bool should_run_callbacks) {
  ReclaimStream();
  if (socket_->Acquire() == PolledSocket::State::kAcquired) {
    if (HasFailed() && !IsOutgoing()) {
      const ErrorFrameBody error{failure_.GetCode(), failure_.GetMessage()};
      const uint8_t flags = handshake_ && handshake_->IsTlsRequired() ? kTlsRequiredFlag : 0;
      send_queue_.EnqueueFrame(EncodeFrame(FrameKind::kError, 0, Serialize(error), flags));
      std::ignore = send_queue_.WriteToStream(*stream_, kMaxBytesPerFlush);
    } else if (!HasFailed() && is_acknowledgement_due_) {
      send_queue_.EnqueueFrame(EncodeFrame(FrameKind::kAcknowledge, received_bytes_));
      std::ignore = send_queue_.WriteToStream(*stream_, kMaxBytesPerFlush);
    }
    // Otherwise the kernel would keep the send buffer, and its pages, for a peer that does not
    // read.
    if (HasFailed() && (send_queue_.HasSendableBytes() || send_queue_.HasZeroCopyReferences())) {
      ResetConnection(socket_->Get());
    }
  }
  stream_.reset();
  socket_.reset();
  Fail({StatusCode::kUnavailable, "closed"});
  context_.buffered_bytes -= std::exchange(buffered_bytes_, 0);
  std::string().swap(unparsed_input_);
  std::string().swap(deferred_requests_);
  std::exchange(send_queue_, {});
  while (!incoming_payloads_.empty()) {
    const PayloadReceiver receiver = RemoveIncomingPayload(incoming_payloads_.front());
    if (should_run_callbacks && receiver.on_complete) receiver.on_complete(GetFailure());
  }
}

}  // namespace stripecache
