// A blocking HTTP and HTTPS client, implemented in a module that is loaded on demand.
//
// Loading cpp-httplib initializes OpenSSL, which would double the start time of every command and
// add to the memory of every node. See journal/command-line-speed.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

// Paths of PEM files.
struct TlsFiles {
  // The only authorities whose server certificates are accepted.
  std::string ca_file;
  // Both are empty if the client presents no certificate.
  std::string certificate_file;
  std::string key_file;
};

struct HttpServer {
  std::string host;
  uint16_t port = 0;
  // Selects HTTPS. The server's certificate must then name `host`.
  std::optional<TlsFiles> tls_files;
};

// Stateless and thread-safe. The process must ignore SIGPIPE.
class HttpClient {
 public:
  virtual ~HttpClient() = default;

  // Fails with kInvalidArgument, and names the file that cannot be used.
  virtual Status ValidateTlsFiles(const TlsFiles& files) const = 0;

  // Returns the body of a response with status 200. Each call opens a connection and reads the TLS
  // files, so renewed certificates need no restart. `timeout` limits each wait for the network.
  virtual Result<std::string> PostJson(const HttpServer& server, const std::string& path,
                                       const std::string& body, Duration timeout) const = 0;
};

// Loads ../lib/stripecache/http_client.so, relative to the running program. The client is valid
// until the process exits.
Result<const HttpClient*> LoadHttpClient();

// The entry point of the module.
extern "C" const HttpClient* GetModuleHttpClient();

}  // namespace stripecache
