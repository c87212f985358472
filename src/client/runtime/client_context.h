// What the operations of one client share.
#pragma once

#include <utility>
#include <vector>

#include "client/read/hedge_policy.h"
#include "client/runtime/buffer_pool.h"
#include "client/runtime/cluster_view.h"
#include "client/runtime/node_health.h"
#include "client/runtime/tuning.h"
#include "net/environment.h"

namespace stripecache {

// Thread-safe: operations on different Environments use one instance.
struct ClientState {
  ClientState(std::vector<Address> seeds, Duration timeout, const ClientTuning& tuning = {})
      : seeds(std::move(seeds)), timeout(timeout), tuning(tuning), hedge_policy(tuning, timeout) {}

  const std::vector<Address> seeds;  // Not empty.
  const Duration timeout;
  const ClientTuning tuning;
  ClusterView view;
  NodeHealth health;
  HedgePolicy hedge_policy;
  BufferPool buffers;
};

// Both referents must outlive the operations that use the context.
struct ClientContext {
  Environment& environment;
  ClientState& state;
};

}  // namespace stripecache
