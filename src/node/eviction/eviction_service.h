// Evicts objects ahead of demand, and frees expired objects that nobody reads.
#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "node/node_context.h"
#include "node/store/object_store.h"

namespace stripecache {

// A node that is short of memory chooses a victim among its chunks, writes the tombstone to the
// whole group, and tells every holder to free its chunk once a quorum has the tombstone.
class EvictionService {
 public:
  explicit EvictionService(NodeContext& context);
  EvictionService(const EvictionService&) = delete;
  EvictionService& operator=(const EvictionService&) = delete;
  ~EvictionService();

  uint64_t GetEvictionCount() const { return eviction_count_; }
  Duration GetEvictionAge() const { return eviction_age_; }

 private:
  struct Candidate {
    GroupIndex group = 0;
    std::string key;
    double retention_value = 0;
  };
  struct Removal {
    GroupIndex group = 0;
    std::string key;
    Record tombstone;
    uint64_t local_bytes = 0;
    TimePoint send_time;
    bool is_overdue = false;
    bool has_failed_call = false;
    GroupConfiguration configuration;
    std::vector<IncarnationId> acknowledged;
    std::vector<Handle> calls;
  };
  using RemovalIterator = std::list<Removal>::iterator;

  void ScheduleEviction(Duration delay);
  void EvictObjects();
  // Samples more records, and removes and returns the least valuable candidate.
  std::optional<Candidate> SelectVictim();
  // Without this, the fullest node would evict only objects whose gets it sees, and others never.
  void NominateCandidates(std::vector<std::string> keys, double max_retention_value);
  void HandleCandidates(const EvictionCandidatesNotice& notice);
  // Returns nothing if this node cannot evict the object.
  std::optional<double> ComputeRetentionValue(GroupIndex group, std::string_view key) const;
  void RemoveExpiredObjects();

  void StartRemoval(GroupIndex group, std::string key);
  void SendTombstone(RemovalIterator removal);
  void HandleAcknowledgement(RemovalIterator removal, IncarnationId member);
  void RetryRemovals();

  NodeContext& context_;
  std::vector<Candidate> candidates_;
  ScanCursor sample_cursor_;
  ScanCursor expiry_cursor_;
  std::list<Removal> removals_;
  uint64_t eviction_count_ = 0;
  Duration eviction_age_{0};
  TimePoint eviction_time_ = TimePoint::max();
  Handle eviction_timer_;
  Handle expiry_timer_;
};

}  // namespace stripecache
