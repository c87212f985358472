// The non-blocking byte stream under a Connection.
#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string>

#include "common/status.h"

namespace stripecache {

struct WriteOptions {
  // More bytes follow at once, so the stream may hold back a short segment.
  bool has_more = false;
  // The stream may keep reading the pages after it returns, until the peer has consumed the bytes.
  bool is_by_reference = false;
};

// Each transfer returns its byte count, which is 0 if the stream would block. After a short
// count the caller waits for the socket. One thread at a time uses an instance, and that thread may
// change.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Both fail with kUnavailable at the end of the input, and otherwise like MakeSocketError.
  virtual Result<size_t> ReadBytes(std::span<iovec> buffers) = 0;
  virtual Result<size_t> DiscardBytes(size_t size) = 0;

  // Raises no SIGPIPE. A failure also ends the input.
  virtual Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions options) = 0;
  virtual bool CanWriteByReference() const = 0;
  // Passes another descriptor of the same socket.
  virtual void ReplaceDescriptor(int /*socket*/) {}

  // The rest matters only for TLS; see tls/tls_stream.h.

  virtual bool IsEncrypted() const { return false; }
  // Marks the end of the output, if that needs no waiting. The caller shuts down the socket.
  virtual void EndOutput() {}
  // Returns the bytes that have left the socket, but that no read has returned.
  virtual size_t GetUndecodedBytes() const { return 0; }
  // Returns the memory of buffers that an idle stream does not have.
  virtual size_t GetAllocatedBytes() const { return 0; }
  // Returns a secret that only the two ends of this stream share. Requires a read of some bytes, or
  // HasPreSharedKey.
  virtual std::string GetChannelBinding() const { return {}; }
  // Returns whether the handshake is complete, and both ends have proved the client's PreSharedKey.
  virtual bool HasPreSharedKey() const { return false; }
};

// `socket` must outlive the stream.
std::unique_ptr<ByteStream> CreateTcpStream(int socket, bool can_write_by_reference);

}  // namespace stripecache
