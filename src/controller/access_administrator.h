// A leader's part in the management of named tokens and namespaces.
#pragma once

#include <functional>
#include <list>

#include "access/access_replicator.h"
#include "controller/node_registry.h"
#include "controller/usage_aggregator.h"

namespace stripecache {

// Applies operators' changes to the table, and keeps the copies of the nodes and the standby
// controllers equal to it. The nodes make a change durable, since the store may be replaced.
class AccessAdministrator {
 public:
  // The arguments must outlive the object.
  AccessAdministrator(Environment& environment, const ControllerOptions& options,
                      const NodeRegistry& registry);

  // Call it for each report of a node that is in the table's cluster.
  void ObserveReport(const SelfReport& report);
  // Call it at each tick.
  void SyncControllers();

  // `feature_level` is absent until the cluster has formed.
  template <typename Request>
  void HandleRequest(const Request& request, const Responder<Request>& responder,
                     std::optional<FeatureLevel> feature_level) {
    if (const Status status = CheckReadiness(feature_level); !status.IsOk())
      return responder.SendError(status);
    if constexpr (std::is_same_v<Request, ListAccessRequest>) {
      ListAccessReply reply = table_.ListContents(request);
      usage_.AddUsage(reply.namespaces);
      responder.SendReply(reply);
    } else {
      const auto send_reply = [responder](const Status& status) {
        status.IsOk() ? responder.SendReply({}) : responder.SendError(status);
      };
      const Status status = table_.ApplyRequest(request, environment_.GetWallTime());
      status.IsOk() ? AwaitNodes(send_reply) : send_reply(status);
    }
  }

  UsageAggregator& GetUsage() { return usage_; }

 private:
  struct Confirmation {
    uint64_t revision = 0;
    TimePoint start_time;
    std::function<void(const Status&)> send_reply;
  };
  struct NodeCounts {
    size_t live_count = 0;       // Not dead.
    size_t confirmed_count = 0;  // Of those.
    size_t awaited_count = 0;    // Reachable, and not confirmed.
  };

  // Fails with kNotReady while nodes may have changes that the table lacks.
  Status CheckReadiness(std::optional<FeatureLevel> feature_level);
  NodeCounts CountNodes(uint64_t revision) const;
  void AwaitNodes(std::function<void(const Status&)> send_reply);
  void SendConfirmations();

  Environment& environment_;
  const ControllerOptions& options_;
  const NodeRegistry& registry_;
  AccessTable& table_;
  UsageAggregator usage_{table_};
  AccessReplicator replicator_;
  std::optional<TimePoint> first_report_time_;
  bool is_recovered_ = false;
  TimePoint next_controller_sync_time_;
  std::list<Confirmation> confirmations_;
  bool is_check_scheduled_ = false;
  Handle check_timer_;
};

}  // namespace stripecache
