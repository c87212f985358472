// One TCP connection: its handshake, messages, payloads and timeouts.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/auth/credentials.h"
#include "net/auth/handshake.h"
#include "net/connection/frame.h"
#include "net/connection/polled_socket.h"
#include "net/connection/receive_rate.h"
#include "net/connection/send_queue.h"
#include "net/connection/stream_transfer.h"
#include "net/environment.h"

namespace stripecache {

class Connection;

// The state that the connections of one loop share.
struct ConnectionContext {
  Environment* environment = nullptr;
  int epoll = -1;
  // If set, established connections queue their reads and writes here instead of running them. The
  // loop later calls FinishTransfer or ReclaimStream for each that still has its connection.
  std::function<void(std::shared_ptr<StreamTransfer>)> queue_transfer;
  // If set and it returns true, another thread runs a read of a server's TLS handshake. The
  // loop later calls FinishTransfer, if the transfer still has its connection.
  std::function<bool(const std::shared_ptr<StreamTransfer>&, bool is_first_read)> offload_handshake;
  bool has_io_threads = false;  // Whether several threads may be waiting for events.
  Credentials credentials;
  std::shared_ptr<ConnectionLimit> connection_limit;
  // Receives requests from incoming connections, and replies from outgoing ones.
  std::function<PayloadReceiver(Connection&, uint64_t call_id, const IncomingMessage&)> on_message;
  // The connections on which the loop must call Flush, and then Close if they have failed.
  std::deque<std::shared_ptr<Connection>> flush_queue;
  bool is_iteration_ended = false;  // See EventLoop::EndIteration.
  bool has_accepted_tls = false;
  ReceiveRate receive_rate;
  uint64_t sent_bytes = 0;
  uint64_t buffered_bytes = 0;
};

// A connection fails after this many consecutive calls of CheckProgress find it stalled.
inline constexpr int kMaxStalledCheckCount = 10;

// The stream has one owner at a time: the loop, or the connection's one StreamTransfer. All other
// state belongs to the loop.
//
// Callbacks run only in HandleEvents, FinishTransfer, Flush and Close. A failure takes effect when
// the loop closes the connection, so callbacks may call any other method. A closed connection
// ignores SendMessage and CancelCall, and may outlive its context.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `server_address` is absent for an incoming connection. Call ScheduleFlush to start.
  Connection(ConnectionContext& context, FileDescriptor socket,
             std::optional<Address> server_address);

  // Protects the socket from the connection limit until the next Flush. Returns false if it is
  // parked or closed.
  bool AcquireSocket();
  // Requires that Close has not run.
  PolledSocket& GetSocket() { return *socket_; }
  // Call after ConnectionLimit::RestoreSockets.
  void ResumeSocket();
  // Fails like SendQueue::EnqueueMessage.
  Status SendMessage(uint64_t call_id, const OutgoingMessage& message);
  // Ends both payloads of an outgoing call, and tells the server if one was unfinished.
  void CancelCall(uint64_t call_id);
  // While a reply is expected, the connection is not idle and its peer is probed.
  void AddExpectedReplies(int count);

  // Moves a bounded number of bytes for the epoll `events`.
  void HandleEvents(uint32_t events);
  // Ends the queued transfer, if there is one. Waits if a thread is running it, and otherwise
  // leaves its bytes for a later one.
  void ReclaimStream();
  // Like ReclaimStream, and then handles the input.
  void FinishTransfer();
  void ScheduleFlush();
  void Flush();
  // Call at a fixed interval.
  void CheckProgress();

  // Keeps the first `status`. A server sends it to the client before it closes the socket.
  void Fail(Status status);
  // Returns whether it failed the connection for HasUnacknowledgedPackets.
  bool FailIfUnacknowledged();
  // Releases the socket, the queues and the sinks.
  void Close(bool should_run_callbacks);

  bool HasFailed() const { return !failure_.IsOk(); }
  // Returns the failure as a caller sees it: kUnavailable, kUnauthenticated or kNotMember.
  Status GetFailure() const;
  bool IsEstablished() const { return handshake_ == nullptr; }
  // Returns true if the handshake has lasted a whole CheckProgress interval.
  bool IsHandshakeSlow() const { return !IsEstablished() && authentication_stall_.check_count > 1; }
  const std::optional<Address>& GetServerAddress() const { return server_address_; }
  const Peer& GetPeer() const { return peer_; }
  TimePoint GetEstablishmentTime() const { return establishment_time_; }
  TimePoint GetLastReceiveTime();
  uint64_t GetBufferedBytes() const { return buffered_bytes_; }

 private:
  struct IncomingPayload {
    void CountBytes(size_t size);

    uint64_t call_id = 0;
    uint64_t remaining_bytes = 0;
    PayloadReceiver receiver;
    bool has_unreported_bytes = false;
  };

  struct StallDetector {
    // Returns true once `byte_count` has stayed the same for too long while `is_waiting`.
    bool IsStalled(bool is_waiting, uint64_t byte_count);

    uint64_t previous_byte_count = 0;
    int check_count = 0;
  };

  static StatusCode GetCallerStatusCode(StatusCode code);
  bool IsOutgoing() const { return server_address_.has_value(); }
  bool IsReceiving() const;
  bool HasBackpressure() const { return !IsOutgoing() && send_queue_.HasBackpressure(); }
  bool ShouldQueueTransfer() const { return context_.queue_transfer && IsEstablished(); }
  void QueueTransfer(StreamTransfer::Operation operation, uint64_t payload_bytes);
  void WriteQueuedBytes();
  void WatchEvents(uint32_t events);
  void UpdateStatistics();
  void SendAcknowledgement();
  void SendCancel(uint64_t call_id);

  // The choice between TLS and plain text, in connection_tls.cc.
  void StartStream(Transport transport);
  // Call before each read until IsEstablished. Returns false if there is nothing to read.
  bool NegotiateTransport();
  // Returns whether another thread will run the next read.
  bool OffloadHandshake();
  // Call before each frame until IsEstablished.
  void CheckPreSharedKey();
  void Reconnect(Transport transport);

  // The receive path, in connection_receive.cc.
  void ReceiveInput();
  void StartRead();
  // Runs no callback.
  void RecordRead(StreamRead& read);
  Status ConvertReadError(Status error) const;
  void UpdateReceiveThreshold();
  void ParseInput();
  size_t GetMaxMessageBodyBytes() const;
  Status HandleFrame(const Frame& frame);
  Status HandleHandshakeFrame(const Frame& frame);
  Status HandleMessageFrame(const Frame& frame);
  void HandleDeferredRequests();
  Status HandleDataFrame(const Frame& frame);
  void HandleCancelFrame(uint64_t call_id);
  IncomingPayload* FindIncomingPayload(uint64_t call_id);
  PayloadReceiver RemoveIncomingPayload(IncomingPayload& payload);
  void ReportPayloadProgress();

  ConnectionContext& context_;
  const std::optional<Address> server_address_;
  std::optional<PolledSocket> socket_;  // Absent after Close.
  std::unique_ptr<ByteStream> stream_;
  std::shared_ptr<StreamTransfer> transfer_;  // Null while the loop owns the stream.
  std::unique_ptr<Handshake> handshake_;      // Null once it is complete.
  Peer peer_{.role = Role::kRead};
  Release peer_release_;
  TimePoint establishment_time_;
  Status failure_;

  SendQueue send_queue_;
  // Reported only at the end of the input, which may contain a kError frame with the real cause.
  Status send_error_;
  uint64_t reported_sent_bytes_ = 0;

  FrameParser parser_;
  std::string unparsed_input_;
  // The frames of requests that wait for room in the send queue. Reading on lets kCancel frames
  // free that room.
  std::string deferred_requests_;
  std::vector<IncomingPayload> incoming_payloads_;
  uint64_t received_bytes_ = 0;
  uint64_t reported_received_bytes_ = 0;
  TimePoint last_receive_time_;
  int receive_threshold_bytes_ = 1;
  // The input that had reached the socket, read or not, at arrival_check_time_.
  uint64_t arrived_bytes_ = 0;
  TimePoint arrival_check_time_;
  Status receive_error_;  // Becomes the failure at the end of ReceiveInput.

  StallDetector authentication_stall_;
  StallDetector send_stall_;
  StallDetector receive_stall_;
  uint64_t buffered_bytes_ = 0;
  int expected_reply_count_ = 0;
  bool is_readable_ = false;  // The socket may have input that no event will report.
  bool has_unhandled_read_ = false;
  bool is_write_postponed_ = false;  // Flush waits for EPOLLOUT instead of writing.
  bool is_flush_scheduled_ = false;
  bool is_input_paused_ = false;
  bool is_acknowledgement_due_ = false;
  bool is_transport_negotiated_ = false;  // Whether the peer's first byte has arrived.
  bool is_handshake_offloaded_ = false;
  uint8_t reconnection_count_ = 0;
};

}  // namespace stripecache
