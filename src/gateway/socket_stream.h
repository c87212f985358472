// Buffered, blocking I/O with timeouts on the socket of one gateway connection.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "gateway/request_parser.h"

namespace stripecache {

// One thread uses a stream. Buffered output is sent during every wait for input, so the replies to
// a pipeline share packets. After a failure, writes do nothing and reads fail.
class SocketStream final : public ByteSource {
 public:
  // `socket` is non-blocking and stays the caller's. A transfer fails if it makes no progress for
  // `stall_timeout`.
  SocketStream(int socket, Duration stall_timeout)
      : socket_(socket), stall_timeout_(stall_timeout) {}

  // All I/O fails after `deadline`.
  void SetDeadline(TimePoint deadline) { deadline_ = deadline; }
  // `callback` runs repeatedly while the peer accepts no output, with the duration of that. It may
  // read, but not write. It returns true to restart the stall timeout.
  void SetBlockedOutputCallback(std::function<bool(Duration)> callback) {
    on_blocked_output_ = std::move(callback);
  }

  // Waits for input without the stall timeout.
  Status WaitForRequest() { return FillInput(std::nullopt); }
  Result<std::string_view> PeekBytes() override;
  void ConsumeBytes(size_t size) override { input_ = input_.subspan(size); }
  Status ReadBytes(MutableByteSpan destination) override;
  // Returns the bytes that can be read without waiting.
  size_t GetPendingInputBytes() const;

  bool IsWritable() const;
  bool HasOutputFailed() const { return !output_status_.IsOk(); }
  void WriteBytes(std::string_view bytes);
  // Like WriteBytes, but passes the pages of a large buffer to the kernel by reference, and returns
  // early if `should_stop` is true while the output is blocked. Returns the size of the prefix that
  // was sent. The contents of `bytes`, which must be anonymous private memory, are then
  // unspecified.
  size_t MoveBytes(MutableByteSpan bytes, absl::FunctionRef<bool()> should_stop);
  // Checks, without waiting, that the peer still awaits a reply that starts with `reply_prefix`.
  // After the end of the input, only sent bytes tell a half-closed connection from a closed one, so
  // it then sends one byte of that reply early, and fails with kNotReady until the peer has
  // acknowledged the byte. The output fails if a different reply follows.
  Status CheckPeerIsWaiting(std::string_view reply_prefix);
  // Flushes and ends the output. Then briefly discards input, because closing a socket with unread
  // input resets the connection, and the peer may lose the last reply.
  void FinishOutput();

 private:
  Status FillInput(std::optional<Duration> timeout);
  Result<size_t> ReceiveBytes(MutableByteSpan destination, std::optional<Duration> timeout);
  // Both send output_ first, and return how much of `bytes` was sent. The second does not wait.
  size_t SendBytes(std::string_view bytes, bool is_by_reference,
                   absl::FunctionRef<bool()> should_stop);
  size_t TrySendBytes(std::string_view bytes, bool is_by_reference);
  // Returns false if it stopped or failed.
  bool WaitUntilWritable(absl::FunctionRef<bool()> should_stop);
  // Returns false after `timeout` or the deadline.
  bool WaitForEvents(int events, std::optional<Duration> timeout) const;

  const int socket_;
  const Duration stall_timeout_;
  TimePoint deadline_ = TimePoint::max();
  std::function<bool(Duration)> on_blocked_output_;
  Status output_status_;
  std::string output_;
  std::string early_reply_bytes_;  // Those of the next reply that have been sent.
  bool is_early_byte_unacknowledged_ = false;
  std::array<std::byte, kSmallRequestBytes> input_block_;
  MutableByteSpan input_;  // The unconsumed part of input_block_.
};

}  // namespace stripecache
