// The metrics of a controller.
#pragma once

#include "controller/controller.h"
#include "metrics/metrics_snapshot.h"

namespace stripecache {

// A standby is always ready. The leader is ready while every group has a quorum.
MetricsSnapshot CollectControllerMetrics(const Controller& controller);

}  // namespace stripecache
