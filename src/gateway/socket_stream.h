// Buffered, blocking I/O with timeouts on the socket of one gateway connection.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <string>

#include "gateway/read_ahead_buffer.h"
#include "gateway/request_parser.h"
#include "net/connection/byte_stream.h"
#include "net/tls/tls_contexts.h"

namespace stripecache {

// TCP receivers delay the acknowledgement of one small segment, but not that of two.
inline constexpr size_t kFastProbeSize = 2;

// One thread uses a stream. Buffered output is sent during every wait for input, so the replies to
// a pipeline share packets. After a failure, writes do nothing and reads fail.
class SocketStream final : public ByteSource {
 public:
  // `socket` is non-blocking and stays the caller's. A transfer fails if it makes no progress for
  // `stall_timeout`.
  SocketStream(int socket, Duration stall_timeout, BudgetAccount& read_ahead_account)
      : socket_(socket), stall_timeout_(stall_timeout), read_ahead_(read_ahead_account) {}

  // Makes the first byte of the input select TLS or plain text. Unless `allows_plain_text`, the
  // latter fails the first read with kCorrupt. `contexts` must outlive the stream.
  void AcceptTls(TlsContexts& contexts, bool allows_plain_text) {
    tls_contexts_ = &contexts;
    allows_plain_text_ = allows_plain_text;
  }
  // All I/O fails after `deadline`.
  void SetDeadline(TimePoint deadline) { deadline_ = deadline; }
  // `callback` runs repeatedly while the peer accepts no output, with the duration of that. It may
  // read, but not write. It returns true to restart the stall timeout.
  void SetBlockedOutputCallback(std::function<bool(Duration)> callback) {
    on_blocked_output_ = std::move(callback);
  }
  // `callback` runs repeatedly during every wait that has the stall timeout. It may call
  // CancelMove, but neither read nor write.
  void SetWaitCallback(std::function<void()> callback) { on_wait_ = std::move(callback); }

  // Waits for input without the stall timeout.
  Status WaitForRequest();
  Result<std::string_view> PeekBytes() override;
  void ConsumeBytes(size_t size) override { input_ = input_.subspan(size); }
  Status ReadBytes(MutableByteSpan destination) override;
  // Returns at least one byte. Requires that `destination` is not empty.
  Result<size_t> ReadSome(MutableByteSpan destination);
  // Returns the bytes that can be read without waiting.
  size_t GetPendingInputBytes() const;
  Duration GetInputIdleTime() const { return std::chrono::steady_clock::now() - input_time_; }

  int GetSocket() const { return socket_; }
  bool UsesTls() const { return uses_tls_; }
  // Whether the condition that the output waits for is still false.
  bool IsOutputBlocked() const { return !is_output_ready_(); }
  bool HasOutputFailed() const { return !output_status_.IsOk(); }
  void WriteBytes(std::string_view bytes);
  // Like WriteBytes, but passes the pages of a large buffer to the kernel by reference. Returns the
  // size of the prefix that was sent. `buffer` must be anonymous private memory.
  size_t MoveBytes(Buffer buffer);
  // Returns the size of the buffer that a running MoveBytes holds.
  size_t GetMovingBytes() const { return moving_buffer_.bytes.size(); }
  // Frees that buffer now, and makes MoveBytes return.
  void CancelMove();

  // Fails if the peer's FIN or RST has arrived. A proxy forwards a close as a FIN alone, so a
  // closed sending side also fails. Thread-safe.
  Status CheckInputIsOpen() const;
  // If requests follow the current one, or its input was stalled, reads ahead until the peer stops
  // sending. A proxy can forward a FIN only after the requests that precede it.
  void ReadAheadForFin(bool is_peer_local);
  // Waits until all output is sent and the peer's receive window has room for `size_bytes` more.
  void WaitForSendWindow(size_t size_bytes);
  // Sends the next bytes of the next reply early, each in its own segment, and waits for the
  // acknowledgement of the first. A closed socket answers with RST instead. The output fails if a
  // different reply follows. The acknowledgement follows the input that was in transit, so the
  // latest ReadAheadForFin then continues. Begins no reply if `is_stopping`. The socket has
  // ResetOnClose until the rest is written, because a line that ends with a FIN may seem complete.
  Status ProbePeer(std::string_view reply_bytes, const std::atomic<bool>& is_stopping);
  // Flushes and ends the output. Then briefly discards input, because closing a socket with unread
  // input resets the connection, and the peer may lose the last reply.
  void FinishOutput();

 private:
  // The state of the latest ReadAheadForFin.
  struct FinSearch {
    TimePoint start_time;
    bool is_peer_local = false;
    bool may_wait = false;
    bool has_paused_inside_request = false;
  };

  Status SelectTransport();
  // Returns what `size_bytes` take on the wire if each is sent alone.
  size_t GetProbeBytes(size_t size_bytes) const;
  void ContinueFinSearch();
  bool ReceiveAhead();
  // Both require unparsed input. Of a long one, the first examines only the last byte.
  bool EndsInsideRequest() const;
  Duration GetReadAheadWait(bool is_inside_request) const;  // May be negative.
  Status FillInput(std::optional<Duration> timeout);
  Result<size_t> ReceiveBytes(MutableByteSpan destination, std::optional<Duration> timeout);
  // Both send output_ first, and return how much of `bytes` was sent. The second does not wait.
  size_t SendBytes(std::string_view bytes, bool is_by_reference,
                   absl::FunctionRef<bool()> should_stop);
  size_t TrySendBytes(std::string_view bytes, bool is_by_reference);
  // Waits until `is_ready`, which is polled and also checked after `events`. Returns false if it
  // stopped or failed.
  bool WaitForOutput(std::function<bool()> is_ready, int events, Duration callback_delay,
                     absl::FunctionRef<bool()> should_stop);
  void ReplaceReferencedPage();
  // Returns false after `timeout` or the deadline.
  bool WaitForEvents(int events, std::optional<Duration> timeout) const;

  const int socket_;
  std::unique_ptr<ByteStream> stream_ = CreateTcpStream(socket_, /*can_write_by_reference=*/true);
  TlsContexts* tls_contexts_ = nullptr;  // Null once the transport is selected.
  bool allows_plain_text_ = true;
  bool uses_tls_ = false;
  const Duration stall_timeout_;
  TimePoint deadline_ = TimePoint::max();
  std::function<bool(Duration)> on_blocked_output_;
  std::function<void()> on_wait_;
  std::function<bool()> is_output_ready_;
  Buffer moving_buffer_;
  MutableByteSpan referenced_page_;  // Of moving_buffer_. The kernel may have a reference to it.
  Status output_status_;
  std::string output_;
  std::string early_reply_bytes_;  // Those of the next reply that have been sent.
  std::array<std::byte, kSmallRequestBytes> input_block_;
  MutableByteSpan input_;       // The unconsumed part of input_block_.
  ReadAheadBuffer read_ahead_;  // Follows input_.
  FinSearch fin_search_;
  TimePoint read_ahead_time_;      // The start of fin_search_ plus the time spent in it.
  TimePoint input_time_;           // Of the latest receive from the socket.
  size_t pipeline_bytes_ = 0;      // Received since WaitForRequest last found no input.
  TimePoint pipeline_start_time_;  // The first of those bytes arrived no later.
  Duration max_input_age_{0};      // The longest that they stayed in the socket buffer.
};

}  // namespace stripecache
