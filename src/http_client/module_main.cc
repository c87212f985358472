// The module that implements HttpClient with cpp-httplib.

#include <httplib.h>

#include "common/file.h"
#include "common/text.h"
#include "http_client/http_client.h"

namespace stripecache {
namespace {

httplib::Result SendRequest(httplib::ClientImpl& client, const std::string& path,
                            const std::string& body, Duration timeout) {
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_tcp_nodelay(true);
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = body;
  request.set_header("Content-Type", "application/json");
  auto response = std::make_unique<httplib::Response>();
  auto error = httplib::Error::Success;
  // The error replies of etcd end with a trailer, which httplib 0.11 fails to read.
  if (client.send(request, *response, error) || response->status >= 400)
    return {std::move(response), httplib::Error::Success};
  return {nullptr, error};
}

Result<std::string> GetResponseBody(const HttpServer& server, const httplib::Result& response) {
  switch (response.error()) {
    case httplib::Error::Success:
      if (response->status == 200) return response->body;
      return MakeError(StatusCode::kUnavailable, "HTTP status {}, body {}", response->status,
                       QuoteText(response->body));
    case httplib::Error::SSLServerVerification:
      return MakeError(StatusCode::kUnauthenticated, "the server's certificate does not name {}",
                       QuoteText(server.host));
    case httplib::Error::SSLConnection:
      return MakeError(StatusCode::kUnavailable, "the TLS handshake failed");
    // In TLS 1.3, the client's handshake ends before the server checks its certificate.
    case httplib::Error::Read:
    case httplib::Error::Write:
      return MakeError(StatusCode::kUnavailable, "no response: the server is stalled, or {}",
                       server.tls_files ? "requires another client certificate" : "requires TLS");
    default:
      return MakeError(StatusCode::kUnavailable, "{} error", httplib::to_string(response.error()));
  }
}

// The constructor of `client` loads only the file's first certificate.
bool LoadCertificateChain(const httplib::SSLClient& client, const std::string& path) {
  return client.is_valid() && (path.empty() || SSL_CTX_use_certificate_chain_file(
                                                   client.ssl_context(), path.c_str()) == 1);
}

class HttplibClient final : public HttpClient {
 public:
  Status ValidateTlsFiles(const TlsFiles& files) const override {
    for (const std::string& path : {files.ca_file, files.certificate_file, files.key_file}) {
      if (!path.empty()) RETURN_IF_ERROR(ReadFile(path, kMiB).GetStatus());
    }
    const httplib::SSLClient client("", 0, files.certificate_file, files.key_file);
    if (!LoadCertificateChain(client, files.certificate_file) ||
        (!files.key_file.empty() && SSL_CTX_check_private_key(client.ssl_context()) != 1)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} and {} are not a PEM certificate and its unencrypted key",
                       QuoteText(files.certificate_file), QuoteText(files.key_file));
    }
    if (SSL_CTX_load_verify_file(client.ssl_context(), files.ca_file.c_str()) != 1) {
      return MakeError(StatusCode::kInvalidArgument, "{} contains no PEM certificate",
                       QuoteText(files.ca_file));
    }
    return {};
  }

  Result<std::string> PostJson(const HttpServer& server, const std::string& path,
                               const std::string& body, Duration timeout) const override {
    if (!server.tls_files) {
      httplib::ClientImpl client(server.host, server.port);
      return GetResponseBody(server, SendRequest(client, path, body, timeout));
    }
    const TlsFiles& files = *server.tls_files;
    httplib::SSLClient client(server.host, server.port, files.certificate_file, files.key_file);
    if (!LoadCertificateChain(client, files.certificate_file))
      RETURN_IF_ERROR(ValidateTlsFiles(files));
    client.set_ca_cert_path(files.ca_file);
    const httplib::Result response = SendRequest(client, path, body, timeout);
    if (!response) RETURN_IF_ERROR(ValidateTlsFiles(files));
    if (const auto code = client.get_openssl_verify_result(); code != X509_V_OK) {
      return MakeError(StatusCode::kUnauthenticated, "the server's certificate is not valid: {}",
                       X509_verify_cert_error_string(code));
    }
    return GetResponseBody(server, response);
  }
};

}  // namespace

const HttpClient* GetModuleHttpClient() {
  static const HttplibClient kClient;
  return &kClient;
}

}  // namespace stripecache
