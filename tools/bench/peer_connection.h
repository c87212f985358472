// A non-blocking connection to Valkey or memcached, with one request in progress.
//
// Values go straight between the socket and the caller's buffers. hiredis and libmemcached copy
// each value at least once more, which would understate these servers.
#pragma once

#include <poll.h>

#include <string>

#include "common/bytes.h"
#include "common/file_descriptor.h"
#include "common/status.h"
#include "common/time.h"
#include "net/address.h"

namespace stripecache {

class PeerConnection {
 public:
  enum class State {
    kSending,
    kReceivingLine,
    kValueAnnounced,  // The next AdvanceTransfer starts to write to the value buffer.
    kReceivingValue,
    // In the remaining states, no request is in progress.
    kSucceeded,
    kMissed,
    kRejected,  // The reply line is an error.
    kClosed,
  };

  explicit PeerConnection(const Address& address) : address_(address) {}

  // Connects if necessary. The bytes of both arguments must stay valid while IsBusy().
  void StartRequest(Segments request, MutableByteSpan value_buffer = {});
  // Transfers what the socket allows without waiting. Returns the number of bytes received.
  uint64_t AdvanceTransfer();
  // Neither protocol can cancel a request, so this closes the connection if it is busy.
  void CancelRequest();

  State GetState() const { return state_; }
  bool IsBusy() const { return state_ < State::kSucceeded; }
  pollfd GetPollEvent() const;
  const std::string& GetReplyLine() const { return line_; }
  uint64_t GetValueSize() const { return value_buffer_.size(); }

  // Sends a short command and waits for the reply. Returns its value, or else its line.
  Result<std::string> ExecuteCommand(const std::string& command);

 private:
  void SendRequest();
  uint64_t ReceiveLine();
  void ParseLine();
  uint64_t ReceiveValue();
  // Returns the byte count of a transfer, and closes the connection if it failed.
  uint64_t CheckTransfer(ssize_t result);
  void CloseSocket();

  Address address_;
  FileDescriptor socket_;
  State state_ = State::kClosed;
  Segments unsent_request_;
  std::string line_;
  std::string bytes_after_line_;
  MutableByteSpan value_buffer_;
  MutableSegments unfilled_reply_;  // The rest of the value, and its terminator.
  std::array<std::byte, 7> terminator_{};
};

}  // namespace stripecache
