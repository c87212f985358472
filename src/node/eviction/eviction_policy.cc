#include "node/eviction/eviction_policy.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <span>
#include <utility>
#include <vector>

namespace stripecache {
namespace {

// Observations lose half their weight in this many turnovers.
constexpr double kHalfLife = 4;
// The same for the recompute costs of writes.
constexpr double kCostHalfLife = 0.125;
// Any miss costs this many seconds.
constexpr double kMinCost = 0.001;
// The prior estimate of each age bin weighs as much as this many hits.
constexpr double kPriorHitCount = 2;
// Hits whose total weight has decayed below this count as none.
constexpr double kNegligibleHitCount = 0.2;
// Ages are demoted once they have had no hit where the average rate predicts this many.
constexpr double kMinAbsentHitCount = 10;
// Factors for each bin of age. With the steep one, half as much age again outweighs 64 times the
// size. With the gradual one, the rate falls as the square of the age.
constexpr float kSteepDemotionStep = 0.4;
constexpr float kGradualDemotionStep = 0.84;
// Whatever the model says, an unread value outranks all others for about a tenth of a turnover.
constexpr uint32_t kProtectedTickCount = 6;
constexpr double kProtectedHitRate = 1e15;

// The saving rate of an object without expected hits, at a cost of 1 and an idle time of one tick.
// It falls as the square of that time. At the end of the protection, it is that of a 16 MB object
// with one hit in 1,000 turnovers.
constexpr double kIdleSavingRate = 2e-9;
// The smallest values keep the advantage of their size in a burst, up to this share of the memory.
constexpr double kExemptMemoryShare = 0.125;
// A class is finished at the ages that have had no hit where its prior predicts this many.
constexpr double kMinFinishedHitCount = 100;

constexpr double kGhostsPerObject = 3;
constexpr int kGhostCountBitCount = 5;
constexpr int kMaxGhostCount = (1 << kGhostCountBitCount) - 1;

// Each of these starts a range of read counts with two classes: before and after the first hit.
constexpr std::array<uint8_t, 11> kClassReadCounts = {0, 1, 2, 3, 4, 5, 7, 9, 13, 17, 33};
// From this read count on, a hit restarts the age. The few reads of other values depend more on
// the time since the write than on the time since the previous read.
constexpr int kMinRecencyReadCount = 5;
constexpr size_t kBinsPerOctave = 8;
constexpr size_t kClassesPerReadCount = 4;

size_t GetClassIndex(ObjectUsage usage) {
  const AccessHistory history = usage.history;
  const size_t level =
      std::ranges::upper_bound(kClassReadCounts, history.read_count) - kClassReadCounts.begin() - 1;
  return kClassesPerReadCount * level + (usage.is_small ? 2 : 0) + (history.is_read ? 1 : 0);
}

int GetReadCount(size_t class_index) {
  return kClassReadCounts[class_index / kClassesPerReadCount];
}
bool IsReadClass(size_t class_index) { return class_index % 2 == 1; }

// Returns the sample with `memory_share` of the memory in smaller ones. Requires a sample.
ObjectUsage FindSizeQuantile(std::span<const EvictionPolicy::Sample> samples, double memory_share) {
  std::vector sorted(samples.begin(), samples.end());
  std::ranges::stable_sort(sorted, {}, [](const auto& sample) { return sample.usage.size_bytes; });
  double remaining_bytes = 0;
  for (const auto& [usage, count] : sorted)
    remaining_bytes += memory_share * usage.size_bytes * count;
  for (const auto& [usage, count] : sorted) {
    if ((remaining_bytes -= usage.size_bytes * count) < 0) return usage;
  }
  return sorted.back().usage;
}

// Bins start at 0, 1, ..., 16, 18, ..., 32, 36, ... ticks. Returns turnovers.
double GetAgeBinStart(size_t index) {
  const size_t octave = index / kBinsPerOctave;
  const size_t tick =
      octave == 0 ? index : (kBinsPerOctave + index % kBinsPerOctave) << (octave - 1);
  return static_cast<double>(tick) / kTicksPerTurnover;
}

uint16_t GetFingerprint(uint64_t hash) { return hash >> (48 + kGhostCountBitCount); }

}  // namespace

void EvictionPolicy::RecordWrite(std::optional<double> recompute_cost, double size_bytes) {
  // Values that cost nothing are left out, so that they always rank below those of unknown cost.
  if (recompute_cost && *recompute_cost > kMinCost && size_bytes > 0) {
    known_cost_bytes_ += size_bytes;
    typical_known_cost_ *=
        std::pow(*recompute_cost / typical_known_cost_, size_bytes / known_cost_bytes_);
  }
  weighted_log_cost_ += size_bytes * std::log(EstimateCost(recompute_cost));
  written_bytes_ += size_bytes;
  // An index is the low bits of a hash, so an entry stays valid in one of its two copies.
  constexpr int kMaxGrowthCount = 16;
  for (int count = 0; count < kMaxGrowthCount &&
                      static_cast<double>(ghosts_.size()) < kGhostsPerObject * object_count_;
       ++count) {
    ghosts_.push_back(ghosts_[ghosts_.size() - std::bit_floor(ghosts_.size())]);
  }
}

AccessHistory EvictionPolicy::RecordHit(std::string_view key, ObjectUsage usage) {
  const AccessHistory history = usage.history;
  ++GetAgeBin(usage).hit_count;
  has_hit_since_update_ = true;
  bursts_.RecordHit(history);
  const int read_count = std::min(history.read_count + 1, UINT8_MAX);
  SetGhostCount(key, read_count);
  const uint32_t tick =
      read_count < kMinRecencyReadCount ? history.access_tick : ConvertToTick(clock_);
  return {tick, static_cast<uint8_t>(read_count), true};
}

void EvictionPolicy::RecordMiss(std::string_view key) {
  SetGhostCount(key, GetGhostCount(key) + 1);
}

bool EvictionPolicy::SetClock(double turnovers) {
  // A node that repair has filled evicts before its first update, so it needs the prior rates.
  if (update_time_ == 0 && classes_[0][0].hit_rate == AgeBin().hit_rate) {
    for (size_t index = 0; index < kClassCount; ++index) ComputeHitRates(index);
  }
  clock_ = turnovers;
  return clock_ - update_time_ >= 1 / kTicksPerTurnover;
}

void EvictionPolicy::UpdateModel(std::span<const Sample> samples) {
  const bool is_first_update = update_time_ == 0;
  const double elapsed = clock_ - std::exchange(update_time_, clock_);
  const bool has_hits = std::exchange(has_hit_since_update_, false);
  const auto weight = static_cast<float>(std::exp2(-elapsed / kHalfLife));
  for (auto& bins : classes_) {
    for (AgeBin& bin : bins) {
      if (has_hits) bin.exposure += std::exchange(bin.deferred_exposure, 0);
      bin.deferred_exposure *= weight;
      bin.hit_count *= weight;
      bin.exposure *= weight;
      bin.demotion_factor = 1;
    }
  }
  const double cost_weight = std::exp2(-elapsed / kCostHalfLife);
  weighted_log_cost_ *= cost_weight;
  written_bytes_ *= cost_weight;
  known_cost_bytes_ *= weight;
  object_count_ = 0;
  for (const auto& [usage, object_count] : samples) {
    const AccessHistory history = usage.history;
    AgeBin& bin = GetAgeBin(usage);
    object_count_ += object_count;
    // A scan during which nothing is hit is no evidence against objects that were reused.
    (history.is_read && history.read_count > 1 ? bin.deferred_exposure : bin.exposure) +=
        static_cast<float>(elapsed * object_count);
  }
  for (size_t index = 0; index < kClassCount; ++index) {
    if (is_first_update || observed_classes_[index]) ComputeHitRates(index);
  }
  DemoteAgesWithoutHits(has_hits);
  UpdateUnreadSurplus(samples);
  bursts_.EndInterval(ConvertToTick(elapsed), weight);
  if (!burst_ranking_) burst_start_tick_ = ConvertToTick(clock_ - elapsed) - kProtectedTickCount;
  burst_ranking_.reset();
  if (const std::optional<uint8_t> read_count = bursts_.FindBurst(); read_count && !samples.empty())
    burst_ranking_ = ComputeBurstRanking(*read_count, samples);
}

double EvictionPolicy::EstimateCost(std::optional<double> recompute_cost) const {
  return std::max(kMinCost,
                  recompute_cost.value_or(std::min(typical_known_cost_, kMaxUnknownCost)));
}

bool EvictionPolicy::IsProtected(AccessHistory history) const {
  return !history.is_read && GetAge(history) < kProtectedTickCount;
}

double EvictionPolicy::GetSavingRate(ObjectUsage usage, std::optional<double> recompute_cost,
                                     Ranking ranking) const {
  const bool uses_cost = ranking != Ranking::kWithoutCost;
  const double cost = uses_cost ? EstimateCost(recompute_cost) : 1;
  const uint32_t age = GetAge(usage.history);
  if (ranking != Ranking::kWithoutProtection && IsProtected(usage.history)) {
    return cost * kProtectedHitRate / (age + 1) / usage.size_bytes;
  }
  // Demotion outweighs any factor within a few turnovers. As in Greedy-Dual, a reused object that
  // costs n times as much as those that displace it therefore ages n times more slowly.
  double cost_ratio = 1;
  if (uses_cost && usage.history.read_count > 1 && written_bytes_ > 0) {
    cost_ratio = std::max(1.0, cost / std::exp(weighted_log_cost_ / written_bytes_));
  }
  const size_t class_index = GetClassIndex(usage);
  const size_t scaled_bin = GetAgeBinIndex(std::lround(age / cost_ratio));
  if (burst_ranking_ && usage.size_bytes >= burst_ranking_->min_size_bytes) {
    const uint32_t idle_tick_count = ConvertToTick(clock_) - usage.last_use_tick;
    // A stage's last reads of its input coincide with the first writes of its output.
    const double idle_rate = kIdleSavingRate / (usage.history.is_read ? 2 : 1) /
                             std::pow(idle_tick_count / cost_ratio + 1, 2);
    if (burst_ranking_->shared_classes[class_index]) {
      return cost * (idle_rate + burst_ranking_->shared_rates[GetAgeBinIndex(idle_tick_count)]);
    }
    if (scaled_bin >= burst_ranking_->first_idle_bins[class_index]) return cost * idle_rate;
  }
  const AgeBins& bins = classes_[class_index];
  return cost * bins[GetAgeBinIndex(age)].hit_rate * bins[scaled_bin].demotion_factor /
         usage.size_bytes;
}

EvictionPolicy::AgeBin& EvictionPolicy::GetAgeBin(ObjectUsage usage) {
  observed_classes_.set(GetClassIndex(usage));
  return classes_[GetClassIndex(usage)][GetAgeBinIndex(GetAge(usage.history))];
}

size_t EvictionPolicy::GetAgeBinIndex(uint32_t age) {
  const size_t shift = std::bit_width(age / (2 * kBinsPerOctave));
  return std::min(shift * kBinsPerOctave + (age >> shift), kAgeBinCount - 1);
}

void EvictionPolicy::ComputeHitRates(size_t class_index) {
  static_assert(kClassCount == kClassesPerReadCount * kClassReadCounts.size());
  AgeBins& bins = classes_[class_index];
  // The prior of a bin continues the previous bin, so that an unobserved age looks no better.
  double prior_rate = std::max<double>(GetReadCount(class_index), 0.5);
  // For an object that enters a bin: the probability of a hit there, and its expected time there.
  std::array<double, kAgeBinCount> hit_probabilities{};
  std::array<double, kAgeBinCount> durations{};
  for (size_t index = 0; index < kAgeBinCount; ++index) {
    const double width = GetAgeBinStart(index + 1) - GetAgeBinStart(index);
    const double rate = (bins[index].hit_count + kPriorHitCount) /
                        (bins[index].exposure + kPriorHitCount / prior_rate);
    hit_probabilities[index] = -std::expm1(-rate * width);
    durations[index] = hit_probabilities[index] / rate;
    prior_rate = rate;
  }
  // The best stay from a bin on extends over the following best stays while they raise its rate.
  struct Stay {
    double hit_probability = 0;
    double duration = 0;

    double GetRate() const { return hit_probability / duration; }
  };
  std::vector<Stay> later_stays;
  for (size_t first = kAgeBinCount; first-- > 0;) {
    Stay stay{hit_probabilities[first], durations[first]};
    for (; !later_stays.empty() && later_stays.back().GetRate() > stay.GetRate();
         later_stays.pop_back()) {
      stay.duration += (1 - stay.hit_probability) * later_stays.back().duration;
      stay.hit_probability += (1 - stay.hit_probability) * later_stays.back().hit_probability;
    }
    later_stays.push_back(stay);
    bins[first].hit_rate = static_cast<float>(stay.GetRate());
  }
}

// The prior leaves a small rate at ages that are never hit, at which a small finished object would
// outrank a large active one. Objects of those ages go first, by age more than by size.
void EvictionPolicy::DemoteAgesWithoutHits(bool has_recent_hits) {
  const size_t first = FindEndOfHits(classes_);
  const AgeBin total = SumBins(classes_, 0);
  const auto lacks_hits = [&](std::span<const AgeBins> classes) {
    return has_recent_hits &&
           SumBins(classes, first).exposure * total.hit_count > kMinAbsentHitCount * total.exposure;
  };
  const bool cache_lacks_hits = lacks_hits(classes_);
  for (size_t index = 0; index < kClassCount; ++index) {
    AgeBins& bins = classes_[index];
    // Finished objects are no evidence against one that still awaits its first reader.
    if (first > 0 && !(IsReadClass(index) ? cache_lacks_hits : lacks_hits({&bins, 1}))) continue;
    float factor = 1;
    for (AgeBin& bin : std::span(bins).subspan(first)) {
      // Without any hit, age says little, so the recompute cost keeps more of its effect.
      factor *= first > 0 ? kSteepDemotionStep : kGradualDemotionStep;
      bin.demotion_factor = factor;
    }
  }
}

void EvictionPolicy::UpdateUnreadSurplus(std::span<const Sample> samples) {
  double surplus_bytes = 0;
  for (const auto& [usage, object_count] : samples)
    surplus_bytes += (usage.history.read_count == 0 ? 1 : -1) * usage.size_bytes * object_count;
  // Below one hit for each turnover of exposure, a value is evicted before its first read.
  const AgeBin unread = SumBins(std::span(classes_).first(kClassesPerReadCount), 0);
  has_unread_surplus_ = surplus_bytes > 0 && unread.hit_count < unread.exposure;
}

// Dividing a guessed or outdated rate by the size would let old, small values outrank the output of
// a stage that has only just ended.
EvictionPolicy::BurstRanking EvictionPolicy::ComputeBurstRanking(
    uint8_t read_count, std::span<const Sample> samples) const {
  BurstRanking ranking{.min_size_bytes = FindSizeQuantile(samples, kExemptMemoryShare).size_bytes};
  for (size_t index = 0; index < kClassCount; ++index) {
    const auto bins = std::span(classes_).subspan(index, 1);
    const int class_read_count = GetReadCount(index);
    const size_t first = FindEndOfHits(bins);
    const bool is_finished =
        IsReadClass(index) && class_read_count < kMinRecencyReadCount &&
        SumBins(bins, first).exposure * class_read_count > kMinFinishedHitCount;
    ranking.first_idle_bins[index] = is_finished ? first : kAgeBinCount;
    ranking.shared_classes[index] = class_read_count <= (IsReadClass(index) ? 1 : read_count);
  }
  const ObjectUsage median = FindSizeQuantile(samples, 0.5);
  const auto bins =
      std::span(classes_).subspan(GetClassIndex({{.read_count = read_count}, median.is_small}), 1);
  double rate = std::numeric_limits<double>::infinity();
  for (size_t index = 0, end = FindEndOfHits(bins); index < end; ++index) {
    // The factor orders the bins of equal rates by age.
    rate = std::min<double>(rate * 0.99, bins[0][index].hit_rate);
    ranking.shared_rates[index] = rate / median.size_bytes;
  }
  return ranking;
}

size_t EvictionPolicy::FindEndOfHits(std::span<const AgeBins> classes) {
  size_t end = kAgeBinCount;
  for (double hit_count = 0; end > 0; --end) {
    for (const AgeBins& bins : classes) hit_count += bins[end - 1].hit_count;
    if (hit_count > kNegligibleHitCount) break;
  }
  return end;
}

EvictionPolicy::AgeBin EvictionPolicy::SumBins(std::span<const AgeBins> classes, size_t first) {
  AgeBin sum;
  for (const AgeBins& bins : classes) {
    for (const AgeBin& bin : std::span(bins).subspan(first)) {
      sum.hit_count += bin.hit_count;
      sum.exposure += bin.exposure;
    }
  }
  return sum;
}

size_t EvictionPolicy::GetGhostIndex(uint64_t hash) const {
  const size_t index = hash % std::bit_ceil(ghosts_.size());
  return index < ghosts_.size() ? index : index - std::bit_floor(ghosts_.size());
}

uint8_t EvictionPolicy::GetGhostCount(std::string_view key) const {
  const uint64_t hash = XXH3_64bits(key.data(), key.size());
  const uint16_t ghost = ghosts_[GetGhostIndex(hash)];
  return ghost >> kGhostCountBitCount == GetFingerprint(hash) ? ghost & kMaxGhostCount : 0;
}

void EvictionPolicy::SetGhostCount(std::string_view key, int read_count) {
  const uint64_t hash = XXH3_64bits(key.data(), key.size());
  ghosts_[GetGhostIndex(hash)] =
      GetFingerprint(hash) << kGhostCountBitCount | std::min(read_count, kMaxGhostCount);
}

}  // namespace stripecache
