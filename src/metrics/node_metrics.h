// The metrics of a node.
#pragma once

#include <prometheus/histogram.h>

#include <memory>
#include <vector>

#include "metrics/metrics_snapshot.h"
#include "node/membership/readiness_check.h"
#include "node/node.h"

namespace stripecache {

// Only the thread that runs the node may use it.
class NodeMetrics {
 public:
  // Starts a ReadinessCheck, which contacts every node.
  explicit NodeMetrics(Node& node);

  // Calls Node::HandleRequest. For a client's request, records the time until the reply is queued.
  PayloadReceiver HandleTimedRequest(const IncomingMessage& message,
                                     std::shared_ptr<ReplyChannel> channel);

  MetricsSnapshot CollectSnapshot() const;

 private:
  Node& node_;
  ReadinessCheck readiness_check_;
  std::vector<std::shared_ptr<prometheus::Histogram>> latency_histograms_;
};

}  // namespace stripecache
