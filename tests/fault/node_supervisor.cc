#include "fault/node_supervisor.h"

#include <spdlog/spdlog.h>

#include "admin/cluster_report.h"

namespace stripecache {
namespace {

constexpr Duration kRestartInterval = 500ms;
constexpr Duration kStartTimeout = 120s;

}  // namespace

NodeSupervisor::NodeSupervisor(LocalCluster& cluster)
    : cluster_(cluster), thread_([&cluster](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kRestartInterval)) {
          const ClusterDescription description = cluster.GetDescription();
          for (const LocalNode& node : description.nodes) {
            if (IsProcessRunning(node.process)) continue;
            const Status status = cluster.InjectNodeFault(Fault::kCrash, node.index);
            spdlog::debug("restarted {} {}", node.id, status.GetMessage());
          }
        }
      }) {}

Status NodeSupervisor::WaitForAllNodes() const {
  const ClusterDescription description = cluster_.GetDescription();
  ASSIGN_OR_RETURN(AdminClient admin, AdminClient::Create({.address = description.address}));
  const TimePoint deadline = std::chrono::steady_clock::now() + kStartTimeout;
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kRestartInterval)) {
    const Result<ClusterObservation> observation = ObserveCluster(admin);
    if (observation.IsOk() && observation->statistics.size() == description.nodes.size()) return {};
  }
  return MakeError(StatusCode::kUnavailable, "a node does not answer after {} s",
                   ToSeconds(kStartTimeout));
}

}  // namespace stripecache
