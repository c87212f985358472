// Buffered, blocking I/O with timeouts on the socket of one gateway connection.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>

#include "gateway/request_parser.h"

namespace stripecache {

// One thread uses a stream. Output is flushed before every wait for input, so the replies to a
// pipeline share packets. After a failure, writes do nothing and reads fail.
class SocketStream final : public ByteSource {
 public:
  // `socket` is non-blocking and stays the caller's. A transfer fails if it makes no progress for
  // `stall_timeout`.
  SocketStream(int socket, BufferBudget& budget, Duration stall_timeout)
      : socket_(socket), budget_(budget), stall_timeout_(stall_timeout) {}

  // All I/O fails after `deadline`.
  void SetDeadline(TimePoint deadline) { deadline_ = deadline; }

  // Waits for input without the stall timeout.
  Status WaitForRequest() { return FillInput(std::nullopt); }
  Result<std::string_view> PeekBytes() override;
  void ConsumeBytes(size_t size) override { input_.bytes = input_.bytes.subspan(size); }
  Status ReadBytes(MutableByteSpan destination) override;

  void WriteBytes(std::string_view bytes);
  // Like WriteBytes, but passes the pages of a large buffer to the kernel by reference. The
  // contents of `bytes`, which must be anonymous private memory, are unspecified afterwards.
  void MoveBytes(MutableByteSpan bytes);
  // Flushes and ends the output. Then briefly discards input, because closing a socket with unread
  // input resets the connection, and the peer may lose the last reply.
  void FinishOutput();

 private:
  Status FillInput(std::optional<Duration> timeout);
  Result<size_t> ReceiveBytes(MutableByteSpan destination, std::optional<Duration> timeout);
  void FlushOutput();
  Status SendBytes(std::string_view first, std::string_view second = {});
  Status SendPages(MutableByteSpan pages);
  Status WaitUntilWritable();
  bool ReadAhead();
  // Returns the events that occurred.
  Result<int> WaitForEvents(int events, std::optional<Duration> timeout) const;

  const int socket_;
  BufferBudget& budget_;
  const Duration stall_timeout_;
  TimePoint deadline_ = TimePoint::max();
  Status output_status_;
  std::string output_;
  std::array<std::byte, kSmallRequestBytes> input_block_;
  // The unconsumed part of input_block_, or of a block from read_ahead_blocks_.
  Buffer input_;
  // Many clients send a whole pipeline before they read a reply. To avoid a deadlock, input is
  // queued here while the output is blocked.
  std::deque<Buffer> read_ahead_blocks_;
};

}  // namespace stripecache
