// One end of a TLS 1.3 handshake, which OpenSSL runs. No I/O.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "net/tls/record_cipher.h"
#include "net/tls/tls_contexts.h"

struct ssl_st;  // NOLINT(readability-identifier-naming)

namespace stripecache {

// All that a connection keeps of its handshake.
struct TlsSession {
  std::unique_ptr<RecordCipher> input_cipher;
  std::unique_ptr<RecordCipher> output_cipher;
  std::array<uint8_t, 32> channel_binding{};  // RFC 9266.
  // A client can ask for less (RFC 6066).
  uint16_t max_content_bytes = kMaxRecordContentBytes;
  bool has_pre_shared_key = false;
};

// Every method, the destructor included, requires an OpenSslScope.
class TlsHandshake {
 public:
  // It is the client's end if `server_address` is present. `contexts` must outlive it.
  TlsHandshake(TlsContexts& contexts, std::optional<Address> server_address,
               std::optional<PreSharedKey> offered_key)
      : contexts_(contexts), server_address_(server_address), offered_key_(offered_key) {}
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // Removes the handshake's bytes from the start of `input`, and appends those to send to `output`,
  // also after a failure. Returns the session once the handshake is complete. Fails with
  // kUnauthenticated if this end rejects a certificate, and with kCorrupt for other input. Do not
  // call it again after a session or a failure.
  Result<std::optional<TlsSession>> HandleInput(std::span<char>& input, std::string& output);

  // OpenSSL's key log callback, which is its only way to export the traffic secrets.
  static void RecordSecret(const ssl_st* ssl, const char* line);

 private:
  static TlsHandshake& GetInstance(const ssl_st* ssl);
  Status CreateSsl();
  void EnablePreSharedKeys();
  Status ExpectServerName();
  Status DescribeFailure(int error);
  Result<std::optional<TlsSession>> CreateSession();

  TlsContexts& contexts_;
  const std::optional<Address> server_address_;
  const std::optional<PreSharedKey> offered_key_;
  ssl_st* ssl_ = nullptr;
  std::string client_secret_;
  std::string server_secret_;
  // Valid during HandleInput.
  std::span<char>* input_ = nullptr;
  std::string* output_ = nullptr;
};

}  // namespace stripecache
