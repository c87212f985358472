// What the operations of one process share for one cluster.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "client/read/block_index_cache.h"
#include "client/read/hedge_policy.h"
#include "client/read/shared_transfer.h"
#include "client/read/transfer_scheduler.h"
#include "client/runtime/admission_queue.h"
#include "client/runtime/buffer_pool.h"
#include "client/runtime/cluster_view.h"
#include "client/runtime/map_refresher.h"
#include "client/runtime/node_health.h"
#include "client/runtime/outage_monitor.h"
#include "client/runtime/silence_reporter.h"
#include "client/runtime/tuning.h"
#include "client/write/upload_scheduler.h"
#include "net/environment.h"

namespace stripecache {

class ClientRuntime;

// Belongs to one Environment, and must not outlive it.
struct ClientState {
  ClientState(std::vector<Address> seeds, Duration timeout, const ClientTuning& tuning = {})
      : seeds(std::move(seeds)), timeout(timeout), tuning(tuning), hedge_policy(timeout) {}

  const std::vector<Address> seeds;  // Not empty.
  const Duration timeout;
  const ClientTuning tuning;
  ClusterView view;
  NodeHealth health;
  SilenceReporter silence_reporter;
  HedgePolicy hedge_policy;
  TransferScheduler scheduler{seeds, tuning};
  SharedTransferTable shared_transfers;
  UploadScheduler uploads{tuning.detect_loopback && std::ranges::all_of(seeds, IsLoopbackAddress)};
  BlockIndexCache block_indexes;
  // Bounds the requests that wait in connections, where their time counts toward the timeout.
  AdmissionQueue read_admission{1024};
  std::weak_ptr<ClientRuntime> runtime;  // Empty in the simulator.
  MapRefresher map_refresher;
  OutageMonitor outages;
};

// The referents must outlive the operations that use the context.
struct ClientContext {
  Environment& environment;
  ClientState& state;
  Duration timeout = state.timeout;
  BufferGuard* buffer_guard = nullptr;  // Of the caller's buffers.

  // Fails with kInterrupted once the call is cancelled, even before its operation is aborted.
  Status CheckCancellation() const {
    if (buffer_guard == nullptr || !buffer_guard->IsRevoked()) return {};
    return {StatusCode::kInterrupted, "the call was interrupted"};
  }
};

}  // namespace stripecache
