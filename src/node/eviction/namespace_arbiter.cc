#include "node/eviction/namespace_arbiter.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

namespace stripecache {

bool NamespaceArbiter::IsReserved(std::string_view key) const {
  return HasNamespaces() && namespaces_.reserves.GetReserveRatio(namespaces_.counter.FindIndex(key),
                                                                 EvictionCause::kRepair) <= 1;
}

bool NamespaceArbiter::AdmitCandidate(EvictionCandidate& candidate, const EntryHeader& header,
                                      EvictionCause cause) const {
  if (!HasNamespaces()) return true;
  candidate.namespace_index = namespaces_.counter.FindIndex(candidate.key);
  candidate.charged_bytes = GetChargedBytes(header.stripe.size_bytes);
  return context_.store.IsExpired(header) ||
         namespaces_.reserves.MayEvict(candidate.namespace_index, candidate.charged_bytes,
                                       /*selected_bytes=*/0, cause);
}

void NamespaceArbiter::RankNamespacesFirst(std::vector<EvictionCandidate>& candidates) const {
  if (!HasNamespaces()) return;
  std::ranges::sort(candidates, {}, [](const EvictionCandidate& candidate) {
    return std::tie(candidate.namespace_index, candidate.retention_value, candidate.key);
  });
  candidates.erase(
      std::unique(candidates.begin(), candidates.end(),
                  [](const auto& left, const auto& right) { return left.key == right.key; }),
      candidates.end());
  std::map<size_t, size_t> counts;
  std::vector<std::pair<size_t, double>> densities;
  densities.reserve(candidates.size());
  for (const EvictionCandidate& candidate : candidates) {
    densities.emplace_back(candidate.namespace_index, candidate.hit_density);
    ++counts[candidate.namespace_index];
  }
  std::ranges::sort(densities);
  for (size_t index = 0; index < candidates.size(); ++index) {
    EvictionCandidate& candidate = candidates[index];
    candidate.value_in_namespace =
        std::exchange(candidate.retention_value, densities[index].second);
    candidate.compared_count = counts[candidate.namespace_index];
  }
}

void NamespaceArbiter::ReplaceExpensiveVictims(std::vector<EvictionCandidate>& victims,
                                               EvictionCause cause) const {
  constexpr size_t kMinComparedCount = 16;
  constexpr size_t kMaxSampledNamespaceCount = 4;
  if (!HasNamespaces()) return;
  std::map<size_t, std::vector<EvictionCandidate>> samples;
  for (auto victim = victims.begin(); victim != victims.end(); ++victim) {
    if (victim->compared_count >= kMinComparedCount) continue;
    const size_t index = victim->namespace_index;
    if (!samples.contains(index)) {
      if (samples.size() == kMaxSampledNamespaceCount) {
        victims.erase(victim, victims.end());
        return;
      }
      samples[index] = sampler_.SelectVictims(index, NamespaceSampler::Purpose::kMemory);
    }
    const auto other = std::ranges::find_if(samples[index], [&](const EvictionCandidate& sample) {
      return 2 * sample.retention_value < victim->value_in_namespace &&
             accesses_.ObservesReads(sample.group, sample.key) &&
             std::ranges::count(victims, sample.key, &EvictionCandidate::key) == 0 &&
             namespaces_.reserves.MayEvict(index, sample.charged_bytes, /*selected_bytes=*/0,
                                           cause);
    });
    if (other == samples[index].end()) continue;
    // The rank among the namespaces stays.
    const double retention_value = victim->retention_value;
    *victim = *other;
    victim->retention_value = retention_value;
  }
}

void NamespaceArbiter::LimitVictims(std::vector<EvictionCandidate>& victims,
                                    EvictionCause cause) const {
  if (!HasNamespaces()) return;
  std::map<size_t, uint64_t> selected_bytes;
  std::erase_if(victims, [&](const EvictionCandidate& victim) {
    uint64_t& size_bytes = selected_bytes[victim.namespace_index];
    if (size_bytes > 0 && !namespaces_.reserves.MayEvict(victim.namespace_index,
                                                         victim.charged_bytes, size_bytes, cause)) {
      return true;
    }
    size_bytes += victim.charged_bytes;
    return false;
  });
}

void NamespaceArbiter::RecordEviction(const EvictionCandidate& victim) {
  if (!HasNamespaces()) return;
  failed_sample_count_ = 0;
  namespaces_.reserves.RecordEviction(victim.namespace_index, victim.charged_bytes);
  namespaces_.counter.CountEvent(victim.key, &UsageCounter::EventCounts::memory_eviction_count);
}

VictimSelection NamespaceArbiter::SelectBeyondReserves(uint64_t size_bytes, EvictionCause cause) {
  // A sample can miss the few values of which the node holds a chunk.
  constexpr size_t kMinSampleCount = 16;
  const std::vector<size_t> indexes = ListNamespaces(/*exceeds_reserve=*/true, cause);
  if (indexes.empty()) return {};
  VictimSelection selection{
      SampleNamespace(indexes[failed_sample_count_ % indexes.size()], size_bytes)};
  if (selection.victims.empty()) {
    selection.needs_more_samples =
        ++failed_sample_count_ % std::max(kMinSampleCount, indexes.size()) != 0;
  }
  return selection;
}

std::vector<EvictionCandidate> NamespaceArbiter::SelectWithinReserves(uint64_t size_bytes,
                                                                      EvictionCause cause) {
  for (const size_t index : ListNamespaces(/*exceeds_reserve=*/false, cause)) {
    std::vector<EvictionCandidate> victims = SampleNamespace(index, size_bytes);
    if (victims.empty()) continue;
    context_.environment.AddToCounter("eviction.within_reserve", victims.size());
    return victims;
  }
  return {};
}

std::vector<size_t> NamespaceArbiter::ListNamespaces(bool exceeds_reserve,
                                                     EvictionCause cause) const {
  const auto& states = namespaces_.counter.GetNamespaces();
  const auto get_rank = [&](size_t index) {
    return std::tuple(namespaces_.reserves.GetReserveRatio(index, cause),
                      states[index].counts.totals.memory_bytes, index);
  };
  std::vector<size_t> indexes;
  for (size_t index = 0; index < states.size(); ++index) {
    if (states[index].counts.totals.object_count > 0 &&
        (std::get<0>(get_rank(index)) > 1) == exceeds_reserve) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, std::greater(), get_rank);
  return indexes;
}

std::vector<EvictionCandidate> NamespaceArbiter::SampleNamespace(size_t index,
                                                                 uint64_t size_bytes) const {
  std::vector<EvictionCandidate> victims =
      sampler_.SelectVictims(index, NamespaceSampler::Purpose::kMemory);
  size_t count = 0;
  for (; count < victims.size() && size_bytes > 0; ++count)
    size_bytes = SubtractSaturating(size_bytes, victims[count].chunk_bytes + kObjectOverheadBytes);
  victims.resize(count);
  return victims;
}

}  // namespace stripecache
