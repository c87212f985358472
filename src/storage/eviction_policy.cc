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
// The prior estimate of each age bin weighs as much as this many hits, and less beyond the age of
// the class's oldest hit, so that small finished objects do not outrank large active ones.
constexpr double kPriorHitCount = 2;
constexpr double kTailPriorHitCount = 0.2;
// Ages are demoted once they have had no hit where the average rate predicts this many.
constexpr double kMinAbsentHitCount = 30;
constexpr float kDemotionFactor = 1e-3;
// Whatever the model says, an unread value outranks all others for about a tenth of a turnover.
constexpr uint32_t kProtectedTickCount = 6;
constexpr double kProtectedHitRate = 1e15;

constexpr double kGhostsPerObject = 2;
constexpr int kGhostCountBitCount = 5;
constexpr int kMaxGhostCount = (1 << kGhostCountBitCount) - 1;

// Read counts 0, 1, 2, 3-4, 5-8, 9-16, 17-32 and more, each before and after the first hit.
size_t GetClassIndex(AccessHistory history) {
  const unsigned count = history.read_count;
  const size_t level = count == 0 ? 0 : std::min<size_t>(std::bit_width(count - 1) + 1, 7);
  return 2 * level + (history.is_read ? 1 : 0);
}

// Bins start at 0, 1, 2, 3, 4, 6, 8, 12, 16, ... ticks. Returns turnovers.
double GetAgeBinStart(size_t index) {
  return static_cast<double>(index < 2 ? index : (2 + index % 2) << (index / 2 - 1)) /
         kTicksPerTurnover;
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
  return {GetTick(), static_cast<uint8_t>(read_count), true};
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
  if (age < 2) return age;
  const size_t width = std::bit_width(age);
  return std::min(2 * (width - 1) + (age >> (width - 2) & 1), kAgeBinCount - 1);
}

void EvictionPolicy::ComputeHitRates(size_t class_index) {
  auto& bins = classes_[class_index];
  // The prior of a bin continues the previous bin, so that an unobserved age looks no better.
  double prior_rate = std::exp2(static_cast<int>(class_index / 2) - 1);
  double remaining_hit_count = 0;
  for (const AgeBin& bin : bins) remaining_hit_count += bin.hit_count;
  // For an object that enters a bin: the probability of a hit there, and its expected time there.
  std::array<double, kAgeBinCount> hit_probabilities{};
  std::array<double, kAgeBinCount> durations{};
  for (size_t index = 0; index < kAgeBinCount; ++index) {
    const double width = GetAgeBinStart(index + 1) - GetAgeBinStart(index);
    const double prior_hit_count =
        remaining_hit_count > kTailPriorHitCount ? kPriorHitCount : kTailPriorHitCount;
    remaining_hit_count -= bins[index].hit_count;
    const double rate = (bins[index].hit_count + prior_hit_count) /
                        (bins[index].exposure + prior_hit_count / prior_rate);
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

// If much of the cache is older than any hit, those objects go first, by age more than by size.
void EvictionPolicy::DemoteAgesWithoutHits(bool has_recent_hits) {
  std::array<AgeBin, kAgeBinCount + 1> tails{};  // Sums over all classes, from each age on.
  for (size_t index = kAgeBinCount; index-- > 0;) {
    tails[index] = tails[index + 1];
    for (const auto& bins : classes_) {
      tails[index].hit_count += bins[index].hit_count;
      tails[index].exposure += bins[index].exposure;
    }
  }
  size_t first = 0;
  while (tails[first].hit_count > kTailPriorHitCount) ++first;
  const bool is_significant = has_recent_hits && tails[first].exposure * tails[0].hit_count >
                                                     kMinAbsentHitCount * tails[0].exposure;
  if (first > 0 && !is_significant) return;
  for (auto& bins : classes_) {
    float factor = kDemotionFactor;
    for (AgeBin& bin : std::span(bins).subspan(first)) {
      bin.hit_rate *= factor;
      factor /= 2;
    }
  }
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
