// The TLS configuration of a process, and the OpenSSL contexts that follow its files.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/status.h"
#include "net/address.h"
#include "net/tls/pre_shared_keys.h"
#include "stripecache/tls_options.h"

struct ssl_ctx_st;  // NOLINT(readability-identifier-naming)

namespace stripecache {

// PEM files. Without them, a server generates a key and a self-signed certificate at its start.
struct CertificateFiles {
  std::string certificate_file;  // The server's certificate, followed by intermediate ones.
  std::string key_file;
};

// An SSL_CTX that allows only TLS 1.3.
using SslContext = std::shared_ptr<ssl_ctx_st>;

// Thread-safe. It loads OpenSSL only for a file or a context.
class TlsContexts {
 public:
  TlsContexts() = default;
  // Fails with kInvalidArgument if the options contradict each other, or like ReloadFiles.
  static Result<std::shared_ptr<TlsContexts>> Create(const TlsOptions& options,
                                                     const CertificateFiles& files);

  const TlsOptions& GetOptions() const { return options_; }
  bool IsRequiredForOutgoing() const {
    return options_.mode == TlsMode::kRequired || !options_.ca_file.empty();
  }
  // Whether a connection to `address` starts with TLS.
  bool IsUsedFor(const Address& address) const {
    return IsRequiredForOutgoing() ||
           (options_.mode != TlsMode::kOff && !IsLoopbackAddress(address));
  }

  // Call for each connection, because ReloadFiles replaces the contexts.
  Result<SslContext> GetServerContext();
  Result<SslContext> GetClientContext();
  PreSharedKeys& GetPreSharedKeys() { return pre_shared_keys_; }

  // Applies the files that have changed. Fails with kInvalidArgument if one is unreadable or
  // invalid, and then keeps its previous context.
  Status ReloadFiles();

 private:
  struct CachedContext {
    SslContext context;
    std::vector<std::string> file_contents;
  };
  using CreateFunction = Result<SslContext> (TlsContexts::*)() const;

  Result<SslContext> CreateServerContext() const;
  Result<SslContext> CreateClientContext() const;
  Result<SslContext> GetContext(CachedContext& cached, CreateFunction create);
  Status ReloadContext(CachedContext& cached, CreateFunction create,
                       const std::vector<std::string>& paths);

  TlsOptions options_;
  CertificateFiles files_;
  PreSharedKeys pre_shared_keys_;
  std::mutex mutex_;  // Guards the members below. It is held only inside an OpenSslScope.
  CachedContext server_;
  CachedContext client_;
};

}  // namespace stripecache
