#include "storage/eviction_policy.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>
#include <utility>

namespace stripecache {
namespace {

constexpr double kTicksPerTurnover = 64;
// Observations lose half their weight in this many turnovers.
constexpr double kHalfLife = 4;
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

constexpr double kGhostsPerObject = 2;
constexpr int kGhostCountBitCount = 5;
constexpr int kMaxGhostCount = (1 << kGhostCountBitCount) - 1;

// Each of these starts a range of read counts with two classes: before and after the first hit.
constexpr std::array<uint8_t, 11> kClassReadCounts = {0, 1, 2, 3, 4, 5, 7, 9, 13, 17, 33};
// From this read count on, a hit restarts the age. The few reads of other values depend more on
// the time since the write than on the time since the previous read.
constexpr int kMinRecencyReadCount = 5;
constexpr size_t kBinsPerOctave = 8;

size_t GetClassIndex(AccessHistory history) {
  const size_t level =
      std::ranges::upper_bound(kClassReadCounts, history.read_count) - kClassReadCounts.begin() - 1;
  return 2 * level + (history.is_read ? 1 : 0);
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

AccessHistory EvictionPolicy::RecordWrite(std::string_view key, AccessHistory previous) {
  return {GetTick(), std::max(previous.read_count, GetGhostCount(key))};
}

AccessHistory EvictionPolicy::RecordHit(std::string_view key, AccessHistory history) {
  ++classes_[GetClassIndex(history)][GetAgeBinIndex(history)].hit_count;
  has_hit_since_update_ = true;
  const int read_count = std::min(history.read_count + 1, UINT8_MAX);
  SetGhostCount(key, read_count);
  const uint32_t tick = read_count < kMinRecencyReadCount ? history.access_tick : GetTick();
  return {tick, static_cast<uint8_t>(read_count), true};
}

void EvictionPolicy::RecordMiss(std::string_view key) {
  SetGhostCount(key, GetGhostCount(key) + 1);
}

bool EvictionPolicy::AdvanceClock(double turnovers) {
  clock_ += turnovers;
  return clock_ - update_time_ >= 1 / kTicksPerTurnover;
}

void EvictionPolicy::UpdateModel(const std::vector<AccessHistory>& samples, double object_count) {
  const double elapsed = clock_ - std::exchange(update_time_, clock_);
  const bool has_hits = std::exchange(has_hit_since_update_, false);
  const auto weight = static_cast<float>(std::exp2(-elapsed / kHalfLife));
  for (auto& bins : classes_) {
    for (AgeBin& bin : bins) {
      if (has_hits) bin.exposure += std::exchange(bin.deferred_exposure, 0);
      bin.deferred_exposure *= weight;
      bin.hit_count *= weight;
      bin.exposure *= weight;
    }
  }
  for (const AccessHistory history : samples) {
    AgeBin& bin = classes_[GetClassIndex(history)][GetAgeBinIndex(history)];
    // A scan during which nothing is hit is no evidence against objects that were reused.
    (history.is_read && history.read_count > 1 ? bin.deferred_exposure : bin.exposure) +=
        static_cast<float>(elapsed * object_count / static_cast<double>(samples.size()));
  }
  for (size_t index = 0; index < kClassCount; ++index) ComputeHitRates(index);
  DemoteAgesWithoutHits(has_hits);
  // An index is the low bits of a hash, so each entry stays valid in one half of a doubled table.
  while (static_cast<double>(ghosts_.size()) < kGhostsPerObject * object_count) {
    const size_t size = ghosts_.size();
    ghosts_.resize(2 * size);
    std::copy_n(ghosts_.data(), size, ghosts_.data() + size);
  }
}

double EvictionPolicy::GetHitRate(AccessHistory history) const {
  const uint32_t age = GetTick() - history.access_tick;
  if (!history.is_read && age < kProtectedTickCount) return kProtectedHitRate / (age + 1);
  return classes_[GetClassIndex(history)][GetAgeBinIndex(history)].hit_rate;
}

uint32_t EvictionPolicy::GetTick() const {
  return static_cast<uint32_t>(static_cast<uint64_t>(clock_ * kTicksPerTurnover));
}

size_t EvictionPolicy::GetAgeBinIndex(AccessHistory history) const {
  const uint32_t age = GetTick() - history.access_tick;
  const size_t shift = std::bit_width(age / (2 * kBinsPerOctave));
  return std::min(shift * kBinsPerOctave + (age >> shift), kAgeBinCount - 1);
}

void EvictionPolicy::ComputeHitRates(size_t class_index) {
  static_assert(kClassCount == 2 * kClassReadCounts.size());
  AgeBins& bins = classes_[class_index];
  // The prior of a bin continues the previous bin, so that an unobserved age looks no better.
  double prior_rate = std::max<double>(kClassReadCounts[class_index / 2], 0.5);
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
  for (size_t first = 0; first < kAgeBinCount; ++first) {
    double hit_probability = 0;
    double duration = 0;
    double best_rate = 0;
    for (size_t last = first; last < kAgeBinCount; ++last) {
      duration += (1 - hit_probability) * durations[last];
      hit_probability += (1 - hit_probability) * hit_probabilities[last];
      best_rate = std::max(best_rate, hit_probability / duration);
    }
    bins[first].hit_rate = static_cast<float>(best_rate);
  }
}

// The prior leaves a small rate at ages that are never hit, at which a small finished object would
// outrank a large active one. Objects of those ages go first, by age more than by size.
void EvictionPolicy::DemoteAgesWithoutHits(bool has_recent_hits) {
  size_t first = kAgeBinCount;
  for (double hit_count = 0; first > 0; --first) {
    for (const AgeBins& bins : classes_) hit_count += bins[first - 1].hit_count;
    if (hit_count > kNegligibleHitCount) break;
  }
  const AgeBin total = SumBins(classes_, 0);
  const auto lacks_hits = [&](std::span<const AgeBins> classes) {
    return has_recent_hits &&
           SumBins(classes, first).exposure * total.hit_count > kMinAbsentHitCount * total.exposure;
  };
  const bool cache_lacks_hits = lacks_hits(classes_);
  for (size_t index = 0; index < kClassCount; ++index) {
    AgeBins& bins = classes_[index];
    // Finished objects are no evidence against one that still awaits its first reader.
    const bool is_read = index % 2 == 1;
    if (first > 0 && !(is_read ? cache_lacks_hits : lacks_hits({&bins, 1}))) continue;
    float factor = 1;
    for (AgeBin& bin : std::span(bins).subspan(first)) {
      // Without any hit, age says little, so the recompute cost keeps more of its effect.
      factor *= first > 0 ? kSteepDemotionStep : kGradualDemotionStep;
      bin.hit_rate *= factor;
    }
  }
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

uint8_t EvictionPolicy::GetGhostCount(std::string_view key) const {
  const uint64_t hash = XXH3_64bits(key.data(), key.size());
  const uint16_t ghost = ghosts_[hash % ghosts_.size()];
  return ghost >> kGhostCountBitCount == GetFingerprint(hash) ? ghost & kMaxGhostCount : 0;
}

void EvictionPolicy::SetGhostCount(std::string_view key, int read_count) {
  const uint64_t hash = XXH3_64bits(key.data(), key.size());
  ghosts_[hash % ghosts_.size()] =
      GetFingerprint(hash) << kGhostCountBitCount | std::min(read_count, kMaxGhostCount);
}

}  // namespace stripecache
