// The HTTP server of /metrics and of the probes /live, /serving and /ready.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "metrics/metrics_snapshot.h"
#include "net/address.h"

namespace stripecache {

// Serves on its own thread until it is destroyed. Its memory is bounded, whatever peers send.
class MetricsServer {
 public:
  // Runs on the server's thread. An error becomes HTTP status 503.
  using Collector = std::function<Result<MetricsSnapshot>()>;

  static Result<std::unique_ptr<MetricsServer>> Start(const Address& address, Collector collector);
  ~MetricsServer();

 private:
  struct State;

  explicit MetricsServer(std::unique_ptr<State> state);

  const std::unique_ptr<State> state_;
  std::thread thread_;
};

}  // namespace stripecache
