// An operator's connection to a cluster: finds the map and the leading controller.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/loop/event_loop.h"
#include "net/name_resolver.h"
#include "protocol/control_messages.h"
#include "stripecache/client.h"

namespace stripecache {

// Returns whether a request that failed with `code` may succeed if it is repeated.
inline bool IsTransientError(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kNotReady;
}

// Not thread-safe.
class AdminClient {
 public:
  // Uses the address, token_file, tls and timeout of `options`.
  static Result<AdminClient> Create(const ClientOptions& options);

  // Asks all seeds at once, and returns the first map that arrives. Fails with kRefused if they
  // serve two clusters, or only another one than at the first success.
  Result<ClusterMap> FetchMap();

  // Asks the seeds themselves, which works only if one is the leading controller, but also before
  // the cluster has formed.
  Result<ClusterStatus> FetchStatusFromSeeds();

  // Sends `request`, one of control_messages.h, to the leading controller. Retries until the
  // timeout while there is none, and then fails with kUnavailable.
  template <typename Request>
  Result<typename Request::Reply> CallLeader(const Request& request);

  // Like CallLeader, but without a map, so the seeds must include the leading controller. Requires
  // valid parameters.
  Status FormCluster(const FormClusterRequest& request);

  EventLoop& GetLoop() { return *loop_; }
  Duration GetTimeout() const { return timeout_; }

 private:
  AdminClient(std::unique_ptr<EventLoop> loop, NameResolver seeds, Duration timeout)
      : loop_(std::move(loop)), seeds_(std::move(seeds)), timeout_(timeout) {}

  Result<ClusterId> SurveySeeds();

  std::unique_ptr<EventLoop> loop_;
  NameResolver seeds_;
  std::optional<ClusterId> cluster_id_;
  std::vector<Address> controllers_;
  Duration timeout_;
};

}  // namespace stripecache
