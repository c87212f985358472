// A node's metrics for each namespace.
#pragma once

#include "metrics/metrics_snapshot.h"

namespace stripecache {

struct NamespaceTracker;

// Adds nothing if the cluster has no namespace.
void AddNamespaceMetrics(const NamespaceTracker& namespaces, MetricsSnapshot& snapshot);

}  // namespace stripecache
