#include "node/reload/cluster_check.h"

#include <spdlog/spdlog.h>

#include "node/reload/keeper_protocol.h"
#include "node/reload/startup_requests.h"
#include "protocol/blocking_call.h"
#include "protocol/control_messages.h"
#include "protocol/data_messages.h"

namespace stripecache {

Result<bool> DetectOtherCluster(const Credentials& credentials,
                                std::span<const Address> controllers, ClusterId cluster_id) {
  ASSIGN_OR_RETURN(const auto loop, EventLoop::Create({.credentials = credentials}));
  std::optional<bool> is_other_cluster;
  const auto handle_map = [&](const Response<GetMapRequest>& response) {
    if (response.status.IsOk() && !is_other_cluster)
      is_other_cluster = response.reply.parameters.cluster_id != cluster_id;
  };
  // A controller with an empty store recovers the map from any running node.
  constexpr Duration kMapRecoveryTimeout = 10s;
  std::optional<TimePoint> recovery_deadline;
  const auto handle_status = [&](const Response<GetClusterStatusRequest>& response) {
    if (!response.status.IsOk() || response.reply.is_formed || is_other_cluster) return;
    if (!recovery_deadline) {
      spdlog::info("the controller has no cluster; waiting for it to recover one from other nodes");
      recovery_deadline = loop->GetTime() + kMapRecoveryTimeout;
    }
    if (loop->GetTime() >= *recovery_deadline) is_other_cluster = true;
  };
  std::vector<Handle> calls;
  const auto send_requests = [&] {
    for (const Address& address : controllers) {
      calls.push_back(StartCall(*loop, address, GetMapRequest(), handle_map));
      calls.push_back(StartCall(*loop, address, GetClusterStatusRequest(), handle_status));
    }
  };
  const auto is_done = [&] { return is_other_cluster.has_value() || IsTerminationPending(); };
  while (!is_done()) {
    spdlog::info(
        "--state-file is new, so a controller must say whether the memory is of its cluster");
    calls.clear();
    RepeatRequestsUntil(*loop, send_requests, is_done);
  }
  if (is_other_cluster) return *is_other_cluster;
  return Status(StatusCode::kUnavailable, "no controller has answered; the memory is intact");
}

Status ValidateRunningFeatureLevel(const Credentials& credentials, const Address& node_address) {
  constexpr Duration kMapTimeout = 2s;
  ASSIGN_OR_RETURN(const auto loop, EventLoop::Create({.credentials = credentials}));
  const Result<ClusterMap> map = CallAndWait(*loop, node_address, GetMapRequest(), kMapTimeout);
  return map.IsOk() ? RequireMinFeatureLevel(map->feature_level) : Status();
}

}  // namespace stripecache
