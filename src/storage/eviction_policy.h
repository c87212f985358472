// Predicts how many hits an object will earn for the time that it stays in memory.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/serialization.h"

namespace stripecache {

struct AccessHistory {
  uint32_t access_tick = 0;  // Of the write, or of the last read of an often-read key.
  uint8_t read_count = 0;    // Of the key: misses and earlier values included. Saturates.
  bool is_read = false;      // Whether this value has been read.

  STRIPECACHE_FIELDS(access_tick, read_count, is_read)
};

// Classifies objects by read count, and learns for each class the rate of hits at each age, in the
// manner of LHD (Beckmann et al., NSDI 2018). The same mechanism keeps a new object until its
// typical first read, and discards scans. journal/eviction.md compares the alternatives.
//
// Time is measured in turnovers: one passes whenever the node has stored as many bytes as it holds.
class EvictionPolicy {
 public:
  // Returns the history of a new value. `previous` is that of the value that it replaces, if any.
  AccessHistory RecordWrite(std::string_view key, AccessHistory previous);
  AccessHistory RecordHit(std::string_view key, AccessHistory history);
  void RecordMiss(std::string_view key);

  // Returns whether an update is due. The caller then passes the histories of about kSampleCount
  // objects, or of all if there are fewer, to UpdateModel.
  [[nodiscard]] bool AdvanceClock(double turnovers);
  static constexpr size_t kSampleCount = 256;
  void UpdateModel(const std::vector<AccessHistory>& samples, double object_count);

  // Returns the hits per turnover that the object earns if it is kept for the best length of time.
  double GetHitRate(AccessHistory history) const;

 private:
  static constexpr size_t kClassCount = 22;
  static constexpr size_t kAgeBinCount = 80;

  struct AgeBin {
    float hit_count = 0;
    float exposure = 0;           // Turnovers that objects have spent at this age.
    float deferred_exposure = 0;  // Counts from the next hit on.
    float hit_rate = 1;
  };
  using AgeBins = std::array<AgeBin, kAgeBinCount>;

  uint32_t GetTick() const;
  size_t GetAgeBinIndex(AccessHistory history) const;
  void ComputeHitRates(size_t class_index);
  void DemoteAgesWithoutHits(bool has_recent_hits);
  // Returns the sums over the bins of `classes` from `first` on.
  static AgeBin SumBins(std::span<const AgeBins> classes, size_t first);
  uint8_t GetGhostCount(std::string_view key) const;
  void SetGhostCount(std::string_view key, int read_count);

  double clock_ = 0;
  double update_time_ = 0;
  bool has_hit_since_update_ = false;
  std::array<AgeBins, kClassCount> classes_{};
  // Read counts that outlive eviction: a direct-mapped table of fingerprints and counts.
  std::vector<uint16_t> ghosts_ = std::vector<uint16_t>(256);
};

}  // namespace stripecache
