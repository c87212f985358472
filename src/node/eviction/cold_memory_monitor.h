// Tells what an eviction would take now, from the latest victims and from a sample of the objects.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string_view>

#include "node/eviction/access_tracker.h"
#include "node/eviction/namespace_arbiter.h"
#include "node/node_context.h"

namespace stripecache {

// An object is cold if it is neither in use nor protected as a new value.
class ColdMemoryMonitor {
 public:
  ColdMemoryMonitor(NodeContext& context, const AccessTracker& accesses,
                    const NamespaceArbiter& arbiter)
      : context_(context), accesses_(accesses), arbiter_(arbiter) {}

  // Call before any node's eviction removes `value`.
  void RecordVictim(GroupIndex group, std::string_view key, const Entry& value);
  // Call before repair takes memory, unless it has recently.
  void RecordRepairStart() { were_victims_in_use_before_repair_ = AreVictimsInUse(); }

  // Whether a further eviction would take an object in use, although the latest ones have not.
  // Victims that are in use only since repair has taken memory may be its own, and do not count.
  bool IsColdMemoryExhausted(bool has_repair_taken_memory);
  // Whether `value` is not in use, and worth no more than the median of the latest victims.
  bool IsNextVictim(GroupIndex group, std::string_view key, const Entry& value) const;

 private:
  struct Victim {
    double retention_value = 0;
    bool is_in_use = false;
  };

  bool AreVictimsInUse() const;
  double GetHolderBytesOfAllValues() const;
  // Whether cold_share_ may have crossed the threshold since its sample.
  bool IsSampleOutdated() const;
  double SampleColdShare();

  NodeContext& context_;
  const AccessTracker& accesses_;
  const NamespaceArbiter& arbiter_;
  std::deque<Victim> victims_;  // Whose gets this node has seen. The latest is last.
  std::array<SampleCursor, kSizeClassCount> cursors_;
  bool were_victims_in_use_before_repair_ = false;
  double cold_share_ = 0;
  std::optional<TimePoint> sample_time_;
  uint64_t evicted_bytes_since_sample_ = 0;  // As counted by GetHolderBytes.
};

}  // namespace stripecache
