// The requests behind `usage` and `top` (types 234 and 235). Both require FeatureLevel::kLevel4.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/data_messages.h"

namespace stripecache {

// Assigns each key to one directory.
struct DirectoryRule {
  uint16_t base_size = 0;  // The bytes at the start of a key that do not count toward `depth`.
  uint16_t depth = 1;

  STRIPECACHE_FIELDS(base_size, depth)

  // Returns `key` up to and including the `depth`th slash after its base, or the last one if there
  // are fewer, or else the base.
  std::string_view GetDirectory(std::string_view key) const {
    size_t size = base_size;
    for (int level = 0; level < depth; ++level) {
      const size_t slash = key.find('/', size);
      if (slash == std::string_view::npos) break;
      size = slash + 1;
    }
    return key.substr(0, size);
  }
};

struct UsageTotals {
  uint64_t object_count = 0;
  uint64_t logical_bytes = 0;
  uint64_t used_bytes = 0;    // As in NamespaceTotals.
  uint64_t memory_bytes = 0;  // As in NamespaceTotals.

  STRIPECACHE_FIELDS(object_count, logical_bytes, used_bytes, memory_bytes)

  void AddTotals(const UsageTotals& other) {
    object_count += other.object_count;
    logical_bytes += other.logical_bytes;
    used_bytes += other.used_bytes;
    memory_bytes += other.memory_bytes;
  }
};

struct TrafficTotals {
  uint64_t hit_count = 0;
  uint64_t miss_count = 0;
  uint64_t set_count = 0;
  // Stored bytes. Range reads and gets that the host cache serves add none.
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;

  STRIPECACHE_FIELDS(hit_count, miss_count, set_count, read_bytes, written_bytes)

  void AddTotals(const TrafficTotals& other) {
    hit_count += other.hit_count;
    miss_count += other.miss_count;
    set_count += other.set_count;
    read_bytes += other.read_bytes;
    written_bytes += other.written_bytes;
  }
  // Orders keys by their load. The messages of a call cost about as much as 64 KiB of payload.
  uint64_t GetWeight() const {
    return read_bytes + written_bytes + (hit_count + miss_count + set_count) * 64 * kKiB;
  }
};

template <typename Totals>
struct NamedTotals {
  std::string name;
  Totals totals;

  STRIPECACHE_FIELDS(name, totals)
};

inline constexpr size_t kMaxUsageGroupCount = 256;

struct SumUsageReply {
  std::vector<NamedTotals<UsageTotals>> directories;
  uint16_t finished_group_count = 0;
  std::string start_after;  // For the next group.

  STRIPECACHE_FIELDS(directories, finished_group_count, start_after)
};

// Sums the values with `prefix` in the receiver's records, group by group, for about 0.2 ms. Stops
// at a group in which the receiver cannot vote, and fails with kNotReady if that is the first.
struct SumUsageRequest {
  static constexpr uint16_t kType = 234;
  static constexpr Role kRole = Role::kRead;
  using Reply = SumUsageReply;

  ClusterId cluster_id{};
  IncarnationId receiver{};
  std::vector<uint16_t> groups;  // 1 to kMaxUsageGroupCount.
  std::string prefix;
  std::string start_after;  // In the first group.
  DirectoryRule rule;

  STRIPECACHE_FIELDS(cluster_id, receiver, groups, prefix, start_after, rule)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kList, prefix}; }
};

inline constexpr Duration kMaxTrafficInterval = 60s;

struct CountTrafficReply {
  TrafficTotals total;
  std::vector<NamedTotals<TrafficTotals>> directories;
  std::vector<NamedTotals<TrafficTotals>> keys;  // The heaviest ones.
  // The node has dropped light entries, so the counts of the remaining ones are lower bounds.
  bool is_approximate = false;

  STRIPECACHE_FIELDS(total, directories, keys, is_approximate)
};

// Counts the gets and sets with one of the prefixes for `interval`, and then replies. Each key is
// counted by the first member of its permutation. The token must be allowed to list every prefix.
struct CountTrafficRequest {
  static constexpr uint16_t kType = 235;
  static constexpr Role kRole = Role::kRead;
  using Reply = CountTrafficReply;

  ClusterId cluster_id{};
  IncarnationId receiver{};
  std::string prefix;
  std::vector<std::string> further_prefixes;
  DirectoryRule rule;
  Duration interval{0};  // At most kMaxTrafficInterval.
  uint32_t max_key_count = 0;

  STRIPECACHE_FIELDS(cluster_id, receiver, prefix, further_prefixes, rule, interval, max_key_count)
  // The handler checks `further_prefixes`.
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kList, prefix}; }
};

}  // namespace stripecache
