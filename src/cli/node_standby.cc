#include "cli/node_standby.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cli/memory_option.h"
#include "node/reload/keeper_protocol.h"
#include "protocol/blocking_call.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

// The node is down from its exit until a standby has the lock.
constexpr Duration kLockInterval = 10ms;
constexpr Duration kRequestInterval = 200ms;
constexpr Duration kControllerTimeout = 2s;
constexpr Duration kValidationInterval = 1s;
constexpr Duration kWarningInterval = 1min;
// After a handover, the successor has this long to take the lock before its predecessor does.
constexpr Duration kSuccessorTimeout = 2s;

Status ValidateClusterAccess(const Credentials& credentials, const std::string& controllers) {
  ASSIGN_OR_RETURN(const auto names, ResolveNameList(controllers));
  ASSIGN_OR_RETURN(const auto loop, EventLoop::Create({.credentials = credentials}));
  Status status;
  for (const Address& address : ListAddresses(names)) {
    const Result<ClusterMap> map = CallAndWait(*loop, address, GetMapRequest(), kControllerTimeout);
    if (!map.IsOk()) {
      status = map.GetStatus();
      if (status.GetCode() == StatusCode::kNotReady) return {};  // No cluster has formed.
    } else if (map->feature_level > kMaxFeatureLevel) {
      return MakeError(StatusCode::kRefused, "this release lacks the cluster's feature level {}",
                       static_cast<int>(map->feature_level));
    } else {
      return RequireMinFeatureLevel(map->feature_level);
    }
  }
  return status;
}

// Returns false after SIGINT or SIGTERM.
bool WaitForClusterAccess(const Credentials& credentials, const std::string& controllers) {
  for (TimePoint next_warning_time; !IsTerminationPending();) {
    const Status status = ValidateClusterAccess(credentials, controllers);
    if (status.IsOk()) return true;
    if (const TimePoint now = std::chrono::steady_clock::now(); now >= next_warning_time) {
      spdlog::warn("not taking over until a controller accepts this process: {}",
                   status.GetMessage());
      next_warning_time = now + kWarningInterval;
    }
    std::this_thread::sleep_for(kValidationInterval);
  }
  return false;
}

}  // namespace

Result<bool> WaitAsStandby(HandoverDirectory& directory, const ClusterDaemonOptions& options,
                           bool has_handed_over) {
  if (!has_handed_over) {
    ASSIGN_OR_RETURN(const bool is_locked, directory.TryLock());
    if (is_locked) return true;
  }
  InitializeDaemonProcess(options);
  ASSIGN_OR_RETURN(const Credentials credentials,
                   Credentials::LoadForServer(options.credential_files, options.tls));
  const auto collect_metrics = [has_handed_over] {
    const Status waiting(
        StatusCode::kNotReady,
        "another container runs the node; its log says why it has not handed over");
    return MetricsSnapshot(/*is_serving=*/false, has_handed_over ? Status() : waiting);
  };
  ASSIGN_OR_RETURN(const auto metrics_server,
                   StartMetricsServer(options, credentials, collect_metrics));
  spdlog::info("waiting as a standby, because another container runs the node");
  if (has_handed_over) std::this_thread::sleep_for(kSuccessorTimeout);
  if (!WaitForClusterAccess(credentials, options.controller_addresses)) return false;

  const HandoverRequest request{!has_handed_over, ReadHostMemoryLimit().size_bytes};
  for (int64_t round = 0; !IsTerminationPending(); ++round) {
    ASSIGN_OR_RETURN(const bool is_locked, directory.TryLock());
    if (is_locked) return true;
    if (round % (kRequestInterval / kLockInterval) == 0) directory.SendRequest(request);
    std::this_thread::sleep_for(kLockInterval);
  }
  return false;
}

}  // namespace stripecache
