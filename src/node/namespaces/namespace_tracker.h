// What a node knows of the namespaces: their counts, their usage in the cluster, and their
// reserves.
#pragma once

#include "node/namespaces/reserve_guard.h"

namespace stripecache {

struct NamespaceTracker {
  explicit NamespaceTracker(NodeContext& context)
      : counter(context),
        estimator(context, counter),
        reserves(context.environment, counter, estimator) {}

  UsageCounter counter;
  UsageEstimator estimator;
  ReserveGuard reserves;
};

}  // namespace stripecache
