// Statistics and eviction messages (types 48 to 63), and the sum of statistics over a cluster.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "net/environment.h"
#include "placement/cluster_map.h"
#include "protocol/eviction_cause.h"
#include "protocol/maintenance_messages.h"
#include "protocol/record.h"
#include "protocol/rpc.h"

namespace stripecache {

// Totals over records. Every member has every record of its group, so one member's are complete.
struct ObjectTotals {
  uint64_t object_count = 0;
  uint64_t logical_bytes = 0;
  uint64_t coded_bytes = 0;
  uint64_t evicted_object_count = 0;  // Since the member joined the group.
  // After compression and before coding. On the wire it is in NodeStatistics::group_stored_bytes.
  uint64_t stored_bytes = 0;

  STRIPECACHE_FIELDS(object_count, logical_bytes, coded_bytes, evicted_object_count)
};

struct GroupStatistics {
  GroupIndex group = 0;
  Epoch epoch;
  ObjectTotals objects;

  STRIPECACHE_FIELDS(group, epoch, objects)
};

using ReadCounts = std::array<uint64_t, static_cast<size_t>(RecordKind::kNoRecord) + 1>;

struct NodeStatistics {
  IncarnationId incarnation{};
  uint64_t memory_bytes = 0;    // The limit.
  uint64_t resident_bytes = 0;  // Of the whole process.
  uint64_t used_bytes = 0;      // Allocated to chunks, records, uploads and hot replicas.
  uint64_t chunk_bytes = 0;     // The sizes of the stored chunks, pending and superseded included.
  uint64_t chunk_count = 0;
  uint64_t unreferenced_chunk_bytes = 0;  // Of pending and superseded chunks.
  uint64_t record_count = 0;              // Tombstones included.
  uint64_t sent_bytes = 0;                // Chunk bytes in replies, since the start.
  uint64_t eviction_count = 0;            // Objects that this node chose to evict.
  Duration eviction_age{0};  // Moving average of their time since the last read or write.
  // The outcomes of gets, indexed by RecordKind: hits at kValue, misses by reason elsewhere. The
  // sum over the nodes counts each get once.
  ReadCounts read_counts{};
  std::vector<GroupStatistics> groups;       // Those in which the node votes.
  std::vector<uint64_t> group_stored_bytes;  // Parallel to `groups`.
  uint64_t capacity_bytes = 0;               // About the used_bytes at which writes evict.
  EvictionCounts eviction_counts{};          // Their sum is eviction_count.

  STRIPECACHE_FIELDS(incarnation, memory_bytes, resident_bytes, used_bytes, chunk_bytes,
                     chunk_count, unreferenced_chunk_bytes, record_count, sent_bytes,
                     eviction_count, eviction_age, read_counts, groups, kAppended,
                     group_stored_bytes, kAppended, capacity_bytes, eviction_counts[0],
                     eviction_counts[1], eviction_counts[2], eviction_counts[3], kAppended,
                     eviction_counts[4], kAppended, eviction_counts[5])
};

struct GetStatisticsRequest {
  static constexpr uint16_t kType = 48;
  static constexpr Role kRole = Role::kRead;
  using Reply = NodeStatistics;

  STRIPECACHE_FIELDS()
  static KeyAccess GetKeyAccess() { return {}; }
};

// The sender is short of memory, and holds chunks of these keys but does not see their gets. The
// receiver evicts the least valuable of them, one in 48, if they are worth less than the sender's
// own last victim.
struct EvictionCandidatesNotice {
  static constexpr uint16_t kType = 49;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  std::vector<std::string> keys;
  uint64_t max_retention_value_bits = 0;  // An IEEE 754 double.
  EvictionCause cause = EvictionCause::kWrites;

  STRIPECACHE_FIELDS(keys, max_retention_value_bits, kAppended, cause)
};

// Has the effect of a SavedNotice for each of `records`.
struct SavedBatchNotice {
  static constexpr uint16_t kType = 56;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupIndex group = 0;
  std::vector<KeyVersion> records;

  STRIPECACHE_FIELDS(group, records)
};

struct ClusterTotals {
  ObjectTotals objects;
  uint32_t counted_group_count = 0;
};

// Counts each group once, so the totals are complete if one member of each group is in `nodes`.
ClusterTotals ComputeClusterTotals(std::span<const NodeStatistics> nodes);

}  // namespace stripecache
