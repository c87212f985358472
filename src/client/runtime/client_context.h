// What the operations of one process share for one cluster.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <utility>
#include <vector>

#include "client/read/block_index_cache.h"
#include "client/runtime/buffer_pool.h"
#include "client/runtime/cluster_view.h"
#include "client/runtime/map_refresher.h"
#include "client/runtime/outage_monitor.h"
#include "client/runtime/seed_verifier.h"
#include "client/runtime/silence_reporter.h"
#include "client/runtime/tuning.h"
#include "client/scheduling/admission_queue.h"
#include "client/scheduling/hedge_policy.h"
#include "client/scheduling/link_scheduler.h"
#include "client/scheduling/node_health.h"
#include "client/scheduling/upload_scheduler.h"
#include "client/write/upload_credit.h"
#include "net/environment.h"

namespace stripecache {

class ClientRuntime;
struct HostCache;
class TraceRecorder;
class VoterIndex;

// Belongs to one Environment, and must not outlive it.
struct ClientState {
  // Does not use `environment` yet, so any thread may call it.
  ClientState(Environment& environment, const std::vector<Address>& seeds, Duration timeout,
              const ClientTuning& tuning = {}, std::shared_ptr<HostTable> table = nullptr)
      : seeds(NameResolver::FromAddresses(seeds)),
        timeout(timeout),
        tuning(tuning),
        host_table(std::move(table)),
        health(host_table.get()),
        hedge_policy(timeout),
        scheduler(environment, host_table ? &host_table->downlink : nullptr,
                  tuning.fixed_window_bytes),
        uploads(environment, host_table ? &host_table->uplink : nullptr, tuning.fixed_window_bytes,
                scheduler),
        read_admission(environment, scheduler),
        write_admission(environment, uploads.GetLink()) {
    scheduler.SetEncrypted(tuning.is_link_encrypted);
  }

  NameResolver seeds;  // Replaced only before the first operation.
  const Duration timeout;
  const ClientTuning tuning;
  const std::shared_ptr<HostTable> host_table;  // Null if the process schedules alone.
  // Null, or returns null, if gets use no host cache. Only the loop calls it.
  std::function<HostCache*()> get_host_cache;
  ClusterView view;
  std::shared_ptr<const VoterIndex> voter_index;  // Of the latest listing.
  NodeHealth health;
  SilenceReporter silence_reporter;
  HedgePolicy hedge_policy;
  LinkScheduler scheduler;
  UploadScheduler uploads;
  UploadCredit upload_credit;
  BlockIndexCache block_indexes;
  uint64_t last_reader_id = 0;  // Before its truncation to 32 bits.
  // Bounds the requests that wait in connections, where their time counts toward the timeout.
  AdmissionQueue read_admission;
  AdmissionQueue write_admission;
  std::weak_ptr<ClientRuntime> runtime;  // Empty in the simulator.
  MapRefresher map_refresher;
  SeedVerifier seed_verifier;
  OutageMonitor outages;
  // The cluster time minus the monotonic time at the last write, or 0. Any thread may read it.
  std::atomic<Duration> cluster_time_offset{0s};
  // The MapStamp of the last write. Any thread may read them.
  std::atomic<MapRevision> write_revision{MapRevision()};
  std::atomic<uint64_t> write_generation_sum{0};
};

// The referents must outlive the operations that use the context.
struct ClientContext {
  Environment& environment;
  ClientState& state;
  Duration timeout = state.timeout;
  BufferGuard* buffer_guard = nullptr;  // Of the caller's buffers.
  uint32_t batch_index = 0;             // Of the key in GetMany or SetMany.
  uint64_t client_number = 0;  // From SeedVerifier::RegisterClient. 0 needs no verification.
  TimePoint deadline = TimePoint::max();    // When the call is aborted.
  TraceRecorder* trace_recorder = nullptr;  // Null unless the call is traced.

  // Estimates the bytes of the same call that precede a value of `size_bytes`. They count toward
  // its priority, so that a batch of small values does not delay a single larger one.
  uint64_t GetBatchBytes(uint64_t size_bytes) const { return batch_index * size_bytes; }
  uint64_t GetCallBytes(uint64_t size_bytes) const {
    return GetBatchBytes(size_bytes) + size_bytes;
  }

  // Fails with kInterrupted once the call is cancelled, even before its operation is aborted.
  Status CheckCancellation() const {
    if (buffer_guard == nullptr || !buffer_guard->IsRevoked()) return {};
    return {StatusCode::kInterrupted, "the call was interrupted"};
  }
};

}  // namespace stripecache
