// The HTTP server of /metrics and /ready.
#pragma once

#include <functional>
#include <memory>

#include "metrics/metrics_snapshot.h"
#include "net/address.h"

namespace stripecache {

// Serves on its own threads until it is destroyed. Its memory is bounded, whatever peers send.
class MetricsServer {
 public:
  // Runs on the server's threads, possibly on several at once. An error becomes HTTP status 503.
  using Collector = std::function<Result<MetricsSnapshot>()>;

  static Result<std::unique_ptr<MetricsServer>> Start(const Address& address, Collector collector);

 private:
  Collector collector_;
  std::shared_ptr<void> http_server_;
};

}  // namespace stripecache
