// Blocking I/O with timeouts on the socket of one HTTP or HTTPS connection.
#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/types.h>

#include <memory>

#include "common/bytes.h"
#include "common/status.h"
#include "common/time.h"
#include "gateway/local_socket_table.h"

namespace stripecache {

// One thread uses an instance.
class HttpSocket {
 public:
  // `socket` is non-blocking and stays the caller's. A transfer fails if it makes no progress for
  // `stall_timeout`.
  HttpSocket(int socket, Duration stall_timeout) : socket_(socket), stall_timeout_(stall_timeout) {}

  // Returns false after `timeout`. The end of the input counts as input.
  bool WaitForInput(Duration timeout) const;
  // Whether the first byte is that of a TLS handshake. Call it after WaitForInput.
  bool StartsWithTls() const;
  // The handshake runs during the next receive.
  Status StartTls(SSL_CTX& context);

  // A ReceiveFunction.
  Result<size_t> ReceiveSome(MutableByteSpan destination);

  // Sends the head of a response, without what ConfirmPeer has sent of it.
  Status SendHead(std::string_view head, bool has_body);
  Status SendText(std::string_view text);
  // Returns the size that was sent. That is less than all if `should_stop`, which it evaluates
  // while the peer accepts nothing. The next send must then continue with the rest of the same
  // bytes.
  Result<size_t> SendBytes(ByteSpan bytes, absl::FunctionRef<bool()> should_stop);

  // Fails if the peer's FIN or RST has arrived. Thread-safe.
  Status CheckInputIsOpen() const;
  // Succeeds only if the peer was still connected at some time during the call. For a peer in
  // another network namespace, the proof is its acknowledgement of the first bytes of the next
  // response, which are the same for every status. A closed socket answers them with RST. Call it
  // once for a response.
  Status ConfirmPeer(LocalSocketTable& local_sockets);

  // Ends the output. Then briefly discards input, because closing a socket with unread input resets
  // the connection, and the peer may lose the last response.
  void FinishOutput();

 private:
  struct Transfer {
    size_t size_bytes = 0;
    int awaited_events = 0;  // If 0 and nothing was transferred, the connection has ended.
  };
  struct SessionDeleter {
    void operator()(SSL* session) const;
  };

  Transfer TryReceive(MutableByteSpan destination);
  Transfer TrySend(ByteSpan bytes);
  Transfer InterpretTlsResult(int result) const;

  const int socket_;
  const Duration stall_timeout_;
  std::unique_ptr<SSL, SessionDeleter> tls_session_;
  size_t early_head_bytes_ = 0;  // Sent by ConfirmPeer.
  bool has_more_output_ = false;
};

}  // namespace stripecache
