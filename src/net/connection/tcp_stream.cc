// The ByteStream of a plain TCP socket.
#include <sys/socket.h>
#include <sys/syscall.h>

#include <cerrno>

#include "net/connection/byte_stream.h"
#include "net/connection/socket.h"
#include "net/connection/zero_copy.h"

namespace stripecache {
namespace {

class TcpStream final : public ByteStream {
 public:
  TcpStream(int socket, bool can_write_by_reference)
      : socket_(socket), can_write_by_reference_(can_write_by_reference) {}

  Result<size_t> ReadBytes(std::span<iovec> buffers) override {
    msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
    return ConvertReadResult(recvmsg(socket_, &message, 0));
  }

  // MSG_TRUNC discards without a copy. The sanitizers' wrappers of recv reject the null buffer.
  Result<size_t> DiscardBytes(size_t size) override {
    return ConvertReadResult(
        syscall(SYS_recvfrom, socket_, nullptr, size, MSG_TRUNC, nullptr, nullptr));
  }

  Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions options) override {
    std::optional<ssize_t> size;
    if (options.is_by_reference) size = SendByReference(socket_, buffers, options.has_more);
    if (!size) {
      const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
      size = sendmsg(socket_, &message, MSG_NOSIGNAL | (options.has_more ? MSG_MORE : 0));
    }
    if (*size >= 0 || errno == EAGAIN) return std::max<ssize_t>(*size, 0);
    Status error = MakeSocketError("send");
    shutdown(socket_, SHUT_RDWR);
    return error;
  }

  bool CanWriteByReference() const override { return can_write_by_reference_; }
  void ReplaceDescriptor(int socket) override { socket_ = socket; }

 private:
  static Result<size_t> ConvertReadResult(ssize_t size) {
    if (size == 0) return Status(StatusCode::kUnavailable, "closed by the peer");
    if (size < 0 && errno != EAGAIN) return MakeSocketError("receive");
    return std::max<ssize_t>(size, 0);
  }

  int socket_;
  const bool can_write_by_reference_;
};

}  // namespace

std::unique_ptr<ByteStream> CreateTcpStream(int socket, bool can_write_by_reference) {
  return std::make_unique<TcpStream>(socket, can_write_by_reference);
}

}  // namespace stripecache
