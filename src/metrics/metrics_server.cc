#include "metrics/metrics_server.h"

#include <civetweb.h>

#include "net/connection/socket.h"

namespace stripecache {
namespace {

int SendResponse(mg_connection* connection, int status_code, std::string_view body) {
  mg_printf(connection,
            "HTTP/1.1 %d %s\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
            "Content-Length: %zu\r\nConnection: close\r\n\r\n",
            status_code, mg_get_response_code_text(connection, status_code), body.size());
  if (std::string_view(mg_get_request_info(connection)->request_method) != "HEAD") {
    mg_write(connection, body.data(), body.size());
  }
  return status_code;
}

int HandleHttpRequest(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const std::string_view path = request.local_uri != nullptr ? request.local_uri : "";
  if (path != "/metrics" && path != "/ready") {
    return SendResponse(connection, 404, "the paths are /metrics and /ready\n");
  }
  const Result<MetricsSnapshot> snapshot =
      (*static_cast<MetricsServer::Collector*>(request.user_data))();
  if (!snapshot.IsOk()) return SendResponse(connection, 503, snapshot.GetStatus().GetMessage());
  if (path == "/metrics") return SendResponse(connection, 200, snapshot->FormatText());
  return snapshot->IsReady() ? SendResponse(connection, 200, "ready\n")
                             : SendResponse(connection, 503, "not ready\n");
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::Start(const Address& address,
                                                            Collector collector) {
  // CivetWeb does not return the cause of a failed bind.
  RETURN_IF_ERROR(OpenListener(address).GetStatus());
  auto server = std::make_unique<MetricsServer>();
  server->collector_ = std::move(collector);
  const std::string address_text = FormatAddress(address);
  auto options = std::to_array<const char*>({"listening_ports", address_text.c_str(), "num_threads",
                                             "4", "request_timeout_ms", "2000", nullptr});
  const mg_callbacks callbacks{.begin_request = HandleHttpRequest};
  mg_init_library(0);
  mg_context* context = mg_start(&callbacks, &server->collector_, options.data());
  if (context == nullptr) {
    return MakeError(StatusCode::kSystemError, "cannot start the HTTP server on {}", address_text);
  }
  server->http_server_.reset(context, mg_stop);
  return server;
}

}  // namespace stripecache
