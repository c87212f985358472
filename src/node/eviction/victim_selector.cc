#include "node/eviction/victim_selector.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>
#include <utility>

#include "placement/key_placement.h"

namespace stripecache {
namespace {

// Each victim is the least valuable of this many new samples and of the best earlier ones. The node
// sees the gets of about half of them.
constexpr double kSamplesPerVictim = 96;
constexpr double kMinSamplesPerVictim = 32;
constexpr size_t kRetainedCandidateCount = 16;
constexpr size_t kMaxVictimCount = 32;
constexpr size_t kMaxUnobservedCount = 96;
constexpr size_t kRemoteCandidatesPerVictim = 48;
// Further samples make up for those within a reserve, as long as this part is outside them.
constexpr double kMinUnreservedFraction = 1.0 / 8;
constexpr int kMaxResampleCount = 16;
constexpr Duration kSampleCost = 300ns;

// Keeps the `max_count` least valuable candidates, in that order and without repetitions.
void RankCandidates(std::vector<EvictionCandidate>& candidates, size_t max_count) {
  const auto end =
      candidates.begin() + static_cast<ptrdiff_t>(std::min(max_count, candidates.size()));
  std::partial_sort(candidates.begin(), end, candidates.end(),
                    [](const auto& left, const auto& right) {
                      return std::tie(left.retention_value, left.key) <
                             std::tie(right.retention_value, right.key);
                    });
  candidates.erase(
      std::unique(candidates.begin(), end,
                  [](const auto& left, const auto& right) { return left.key == right.key; }),
      candidates.end());
}

}  // namespace

VictimSelection VictimSelector::SelectVictims(uint64_t size_bytes, EvictionCause cause) {
  if (std::exchange(are_values_from_burst_, accesses_.IsInBurst()) != accesses_.IsInBurst())
    recent_values_ = {};
  // Earlier candidates may have been read or removed since.
  EvaluateCandidates(candidates_, cause);
  VictimSelection selection;
  const auto& size_classes = store_.GetTotals().size_classes;
  double total_bytes = 0;
  for (const SizeClassTotals& totals : size_classes) {
    total_bytes += static_cast<double>(totals.holder_bytes);
  }
  std::array<double, kSizeClassCount> max_victim_counts{};
  // The largest come first, so that small keys do not displace them from `unobserved`.
  for (size_t index = kSizeClassCount; index-- > 0;) {
    const auto class_bytes = static_cast<double>(size_classes[index].holder_bytes);
    max_victim_counts[index] = class_bytes == 0
                                   ? 1
                                   : SampleSizeClass(index, class_bytes / total_bytes, size_bytes,
                                                     cause, selection.unobserved);
  }

  arbiter_.RankNamespacesFirst(candidates_);
  RankCandidates(candidates_, kMaxVictimCount + kRetainedCandidateCount);
  if (candidates_.empty()) return {};
  // Samples are runs of adjacent keys, which may all belong to one valuable data set.
  double max_value = GetUsualValueLimit();
  if (candidates_.front().retention_value > max_value) {
    if (++resample_count_ <= kMaxResampleCount) return {.needs_more_samples = true};
    max_value = std::numeric_limits<double>::infinity();
  }
  resample_count_ = 0;
  double used_share = 0;  // Of the samples.
  for (EvictionCandidate& candidate : std::exchange(candidates_, {})) {
    const double share = 1 / max_victim_counts[GetSizeClass(candidate.chunk_bytes)];
    used_share += share;
    if (size_bytes > 0 && used_share - share / 2 < 1 && candidate.retention_value <= max_value) {
      size_bytes = SubtractSaturating(size_bytes, candidate.chunk_bytes + kObjectOverheadBytes);
      selection.victims.push_back(std::move(candidate));
    } else if (candidates_.size() < kRetainedCandidateCount) {
      candidates_.push_back(std::move(candidate));
    }
  }
  arbiter_.ReplaceExpensiveVictims(selection.victims, cause);
  arbiter_.LimitVictims(selection.victims, cause);
  recent_values_[selection_count_++ % recent_values_.size()] =
      selection.victims.back().retention_value;
  selection.unobserved.resize(
      std::min(selection.unobserved.size(), selection.victims.size() * kRemoteCandidatesPerVictim));
  return selection;
}

std::vector<EvictionCandidate> VictimSelector::SelectRemoteCandidates(
    const std::vector<std::string>& keys, double max_retention_value, EvictionCause cause) const {
  std::vector<EvictionCandidate> remote_candidates;
  remote_candidates.reserve(keys.size());
  for (const std::string& key : keys) {
    remote_candidates.push_back({GetGroupIndex(key, groups_.GetParameters().group_count), key});
  }
  EvaluateCandidates(remote_candidates, cause);
  arbiter_.RankNamespacesFirst(remote_candidates);
  // The sender may not be in the burst yet, and a notice may have a single key. So a value of
  // the burst must rank below a quarter of this node's own victims.
  const double max_burst_value = are_values_from_burst_ ? GetUsualValueLimit() / 2 : 0;
  std::erase_if(remote_candidates, [&](const EvictionCandidate& candidate) {
    return candidate.retention_value >= max_retention_value ||
           (candidate.retention_value >= max_burst_value &&
            accesses_.IsPartOfBurst(store_.FindEntry(candidate.group, candidate.key)->header));
  });
  RankCandidates(remote_candidates, std::max<size_t>(keys.size() / kRemoteCandidatesPerVictim, 1));
  arbiter_.ReplaceExpensiveVictims(remote_candidates, cause);
  arbiter_.LimitVictims(remote_candidates, cause);
  return remote_candidates;
}

double VictimSelector::SampleSizeClass(size_t size_class, double memory_share, uint64_t size_bytes,
                                       EvictionCause cause,
                                       std::vector<EvictionCandidate>& unobserved) {
  const SizeClassTotals& totals = store_.GetTotals().size_classes[size_class];
  const auto victim_count = static_cast<double>(std::clamp<uint64_t>(
      size_bytes / (totals.holder_bytes / totals.value_count), 1, kMaxVictimCount));
  // To evict a large share of the memory, the holders together need to sample it only about twice.
  const double samples_per_victim =
      std::clamp(2.0 * static_cast<double>(totals.holder_bytes) /
                     static_cast<double>(size_bytes * kMaxSlotCount),
                 kMinSamplesPerVictim * memory_share, kSamplesPerVictim * memory_share) /
      std::max(1 - reserved_fractions_[size_class], kMinUnreservedFraction);
  const size_t max_unobserved_count =
      unobserved.size() +
      static_cast<size_t>(
          std::ceil(memory_share * std::min<double>(victim_count * kRemoteCandidatesPerVictim,
                                                    kMaxUnobservedCount)));
  WorkBudget budget(std::max(memory_share, 1.0 / 32));
  size_t reserved_count = 0;
  const size_t sample_count = store_.GetGroups().SampleValues(
      size_class, static_cast<size_t>(std::ceil(samples_per_victim * victim_count)),
      cursors_[size_class], budget, [&](GroupIndex group, const RecordView& record) {
        if (!record.header.chunk_index || !CanEvict(group)) return;
        budget.AddCost(kSampleCost);
        EvictionCandidate candidate{group, std::string(record.key), 0,
                                    record.header.stripe.GetChunkSize()};
        if (!arbiter_.AdmitCandidate(candidate, record.header, cause)) {
          ++reserved_count;
          return;
        }
        const bool observes_reads = accesses_.ObservesReads(group, record.key);
        if (!observes_reads && unobserved.size() < max_unobserved_count) {
          unobserved.push_back(candidate);
        }
        if (observes_reads || candidates_.size() < kRetainedCandidateCount) {
          ComputeValues(candidate, DecodeEntry(record.row), observes_reads);
          candidates_.push_back(std::move(candidate));
        }
      });
  reserved_fractions_[size_class] =
      static_cast<double>(reserved_count) / static_cast<double>(std::max<size_t>(sample_count, 1));
  if (!budget.IsExhausted()) return victim_count;
  return std::clamp(static_cast<double>(sample_count) / samples_per_victim, 1.0, victim_count);
}

double VictimSelector::GetUsualValueLimit() const {
  auto values = recent_values_;
  const size_t upper_quartile = values.size() * 3 / 4;
  std::ranges::nth_element(values, values.begin() + upper_quartile);
  return 2 * values[upper_quartile];
}

void VictimSelector::ComputeValues(EvictionCandidate& candidate, const Entry& entry,
                                   bool observes_reads) const {
  // The last resort: an object whose popularity this node does not know, or that is being sent.
  constexpr double kLastResortFactor = 1e100;
  const double factor =
      observes_reads && !store_.GetChunkStore().IsPinned(entry) ? 1 : kLastResortFactor;
  candidate.retention_value = factor * accesses_.ComputeEvictionRank(entry);
  if (arbiter_.HasNamespaces())
    candidate.hit_density = factor * accesses_.ComputeEvictionRank(entry, Ranking::kWithoutCost);
}

void VictimSelector::EvaluateCandidates(std::vector<EvictionCandidate>& candidates,
                                        EvictionCause cause) const {
  for (EvictionCandidate& candidate : std::exchange(candidates, {})) {
    const std::optional<Entry> entry = store_.FindEntry(candidate.group, candidate.key);
    if (!entry || !entry->header.chunk_index || !CanEvict(candidate.group) ||
        !arbiter_.AdmitCandidate(candidate, entry->header, cause)) {
      continue;
    }
    ComputeValues(candidate, *entry, accesses_.ObservesReads(candidate.group, candidate.key));
    candidate.chunk_bytes = entry->header.stripe.GetChunkSize();
    candidates.push_back(std::move(candidate));
  }
}

}  // namespace stripecache
