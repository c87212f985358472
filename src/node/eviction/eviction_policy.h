// Predicts how many hits an object will earn for the time that it stays in memory.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string_view>

#include "node/eviction/write_burst_detector.h"
#include "node/store/access_history.h"

namespace stripecache {

struct ObjectUsage {
  AccessHistory history;
  // Small values have rates of their own, or else their number would decide those of large ones.
  bool is_small = false;
  double size_bytes = 1;
  // Of the last read or the write. `history` has only the write's tick for the first few reads.
  uint32_t last_use_tick = history.access_tick;
};

enum class Ranking : uint8_t {
  kDefault,
  kWithoutCost,        // Compares namespaces, whose writers could otherwise outbid each other.
  kWithoutProtection,  // For a quota, which may be smaller than what the node protects.
};

// Classifies objects by read count, and learns for each class the rate of hits at each age, in the
// manner of LHD (Beckmann et al., NSDI 2018). The same mechanism keeps a new object until its
// typical first read, and discards scans. journal/eviction.md compares the alternatives.
class EvictionPolicy {
 public:
  struct Sample {
    ObjectUsage usage;
    double object_count = 1;  // That the sample stands for.
  };

  // Recompute costs are in seconds. An unknown one counts as the typical known one.
  void RecordWrite(std::optional<double> recompute_cost, double size_bytes);
  // Call also for a write whose reads will be recorded. `read_count` is that of GetGhostCount.
  void RecordNewValue(uint8_t read_count, double size_bytes) {
    bursts_.RecordWrite(read_count, size_bytes);
  }
  double EstimateCost(std::optional<double> recompute_cost) const;
  // Returns the read count of a key's earlier values and misses, with which a new value starts.
  uint8_t GetGhostCount(std::string_view key) const;
  // Returns the new history.
  AccessHistory RecordHit(std::string_view key, ObjectUsage usage);
  void RecordMiss(std::string_view key);

  // Returns whether an update is due. The caller then passes at least kSampleCount objects, or all
  // if there are fewer, to UpdateModel.
  [[nodiscard]] bool SetClock(double turnovers);
  static constexpr size_t kSampleCount = 256;
  void UpdateModel(std::span<const Sample> samples);

  // Whether a value is new and unread, and therefore outranks all others.
  bool IsProtected(AccessHistory history) const;
  bool IsInBurst() const { return burst_ranking_.has_value(); }
  bool IsPartOfBurst(AccessHistory history) const {
    return IsInBurst() && !history.is_read && GetAge(history) <= GetAge({burst_start_tick_});
  }
  // Whether most of the memory holds values that nobody has requested, and most such stay unread.
  bool HasUnreadSurplus() const { return has_unread_surplus_; }
  // Returns the recompute cost per turnover and byte that the object's hits save, if it is kept for
  // the best length of time. During a burst, the values that were requested at most once and those
  // without an expected hit rank by recency instead, whatever their size.
  double GetSavingRate(ObjectUsage usage, std::optional<double> recompute_cost,
                       Ranking ranking = Ranking::kDefault) const;

  // Carries the model across a reload. The read counts of evicted keys start empty. The fields
  // of AccessTracker follow, so append a new field there.
  STRIPECACHE_FIELDS(clock_, update_time_, object_count_, weighted_log_cost_, written_bytes_,
                     classes_, kAppended, typical_known_cost_, known_cost_bytes_, kAppended,
                     has_unread_surplus_, kAppended, bursts_)

 private:
  static constexpr size_t kClassCount = 44;
  static constexpr size_t kAgeBinCount = 80;
  // Without this limit, stating a cost only for exceptionally expensive values would have no
  // effect.
  static constexpr double kMaxUnknownCost = 600;

  struct AgeBin {
    float hit_count = 0;
    float exposure = 0;           // Turnovers that objects have spent at this age.
    float deferred_exposure = 0;  // Counts from the next hit on.
    float hit_rate = 1;
    float demotion_factor = 1;

    STRIPECACHE_FIELDS(hit_count, exposure, deferred_exposure, hit_rate, demotion_factor)
  };
  using AgeBins = std::array<AgeBin, kAgeBinCount>;

  struct BurstRanking {
    // For each class, the first bin from which on no hit is expected.
    std::array<size_t, kClassCount> first_idle_bins{};
    // The classes whose rates `shared_rates` replaces.
    std::bitset<kClassCount> shared_classes;
    std::array<double, kAgeBinCount> shared_rates{};  // Per byte. Never rise with the age.
    // Smaller values keep their usual rank. They stay long, and thus show the rates at high ages.
    double min_size_bytes = 0;
  };

  uint32_t GetAge(AccessHistory history) const {
    return ConvertToTick(clock_) - history.access_tick;
  }
  static size_t GetAgeBinIndex(uint32_t age);
  AgeBin& GetAgeBin(ObjectUsage usage);
  void ComputeHitRates(size_t class_index);
  void DemoteAgesWithoutHits(bool has_recent_hits);
  void UpdateUnreadSurplus(std::span<const Sample> samples);
  BurstRanking ComputeBurstRanking(uint8_t read_count, std::span<const Sample> samples) const;
  // Returns the first bin from which on `classes` have had no hit.
  static size_t FindEndOfHits(std::span<const AgeBins> classes);
  // Returns the sums over the bins of `classes` from `first` on.
  static AgeBin SumBins(std::span<const AgeBins> classes, size_t first);
  size_t GetGhostIndex(uint64_t hash) const;
  void SetGhostCount(std::string_view key, int read_count);

  double clock_ = 0;
  double update_time_ = 0;
  double object_count_ = 0;
  bool has_hit_since_update_ = false;
  // Sums over recent writes, whose quotient is the logarithm of their typical recompute cost.
  double weighted_log_cost_ = 0;
  double written_bytes_ = 0;
  // The geometric mean of the costs that writers have stated, and the bytes that it represents.
  double typical_known_cost_ = kMaxUnknownCost;
  double known_cost_bytes_ = 0;
  std::array<AgeBins, kClassCount> classes_{};
  WriteBurstDetector bursts_;
  std::optional<BurstRanking> burst_ranking_;
  uint32_t burst_start_tick_ = 0;
  bool has_unread_surplus_ = false;
  // Most workloads leave most classes empty, whose rates then need only one computation.
  std::bitset<kClassCount> observed_classes_;
  // Read counts that outlive eviction: a direct-mapped table of fingerprints and counts, which
  // grows by linear hashing.
  std::deque<uint16_t> ghosts_ = std::deque<uint16_t>(256);
};

}  // namespace stripecache
