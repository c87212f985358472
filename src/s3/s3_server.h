// Serves an S3 client's connection: reads each request, authenticates it and runs its operation.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "gateway/gateway_server.h"

namespace stripecache {

class Datasets;

struct S3ServerOptions {
  // A request to the host BUCKET.`domain` has no bucket in its path.
  std::string domain = "localhost";
};

// Thread-safe.
class S3Server {
 public:
  explicit S3Server(S3ServerOptions options) : options_(std::move(options)) {}

  // The result refers to this instance.
  GatewayProtocol GetProtocol();

 private:
  class Connection;
  struct TokenDatasets {
    std::shared_ptr<Datasets> datasets;
    TimePoint use_time;
  };

  // Keeps an instance for each of the tokens that were used last.
  std::shared_ptr<Datasets> GetDatasets(const Client& client, const Peer& peer);

  const S3ServerOptions options_;
  std::mutex mutex_;  // Guards datasets_.
  std::map<std::string, TokenDatasets> datasets_;
};

}  // namespace stripecache
