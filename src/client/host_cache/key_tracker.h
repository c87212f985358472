// One get's use of its key's slot: what to ask of the holders, and which version is the latest.
#pragma once

#include <string_view>

#include "client/host_cache/shared_value.h"
#include "client/read/read_operation.h"

namespace stripecache {

// Gets that start within one round trip know no version yet, so the first of them claims the key,
// and only it lets the holders attach bytes to their records.
class KeyTracker {
 public:
  // `key` must outlive the tracker.
  KeyTracker(const ClientContext& context, HostCache& cache, ClusterId cluster_id,
             std::string_view key);

  ClusterId GetClusterId() const { return cluster_id_; }
  // Call before the first requests. Only a get of the whole value shares a transfer.
  CacheHint PrepareRead(bool is_whole_value);
  // Returns whether the get that had claimed the key before this one may yet claim a version.
  bool IsAwaitingEarlierGet() const;
  void ReleaseClaim() { claim_.Release(); }

  // Each records what a get of the whole value has found, and frees the entry that this replaces.
  void RecordValue(const SharedValue& value);
  void RecordUncacheableValue();
  void RecordMiss();

 private:
  Environment& environment_;
  const ClientState& state_;
  HostCache& cache_;
  const ClusterId cluster_id_;
  const std::string_view key_;
  const uint64_t hash_;
  const TimePoint start_time_;
  Claim claim_;
  TimePoint awaited_claim_;
  TimePoint record_time_;
};

}  // namespace stripecache
