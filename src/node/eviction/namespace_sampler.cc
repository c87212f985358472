#include "node/eviction/namespace_sampler.h"

#include <algorithm>
#include <limits>
#include <span>
#include <tuple>

#include "stripecache/client.h"

namespace stripecache {
namespace {

constexpr size_t kMinSampleCount = 96;
// The keys of a range are adjacent, and often equally popular.
constexpr size_t kMinRangeCount = 4;
constexpr size_t kSamplesPerVictim = 16;
// An unread value stays until about this part of its namespace has been written after it.
constexpr size_t kProtectedDivisor = 10;
// Values in use go last while unread ones take more than this part of the namespace.
constexpr uint64_t kUnreadSurplusDivisor = 4;
constexpr Duration kSampleCost = 600ns;

// Returns the string above which the keys that start with `prefix` begin.
std::string GetPrefixStart(std::string prefix) {
  if (prefix.empty()) return prefix;
  const auto last_byte = static_cast<uint8_t>(prefix.back());
  prefix.pop_back();
  if (last_byte == 0) return prefix;
  return prefix + static_cast<char>(last_byte - 1) + std::string(kMaxKeyBytes, '\xff');
}

}  // namespace

std::vector<EvictionCandidate> NamespaceSampler::SelectVictims(size_t index,
                                                               Purpose purpose) const {
  std::vector<Sample> samples = DrawSamples(index, purpose);
  if (purpose == Purpose::kQuota) RankByRecency(samples);
  const auto sort_first = [&](size_t count, const auto& get_rank) {
    std::partial_sort(
        samples.begin(), samples.begin() + static_cast<ptrdiff_t>(count), samples.end(),
        [&](const Sample& left, const Sample& right) { return get_rank(left) < get_rank(right); });
    return std::span(samples).first(count);
  };
  const size_t protected_count = (samples.size() + kProtectedDivisor - 1) / kProtectedDivisor;
  for (Sample& sample : sort_first(protected_count, [](const Sample& sample) {
         return std::tuple(~sample.write_time, std::string_view(sample.candidate.key));
       })) {
    sample.is_protected = !sample.history.is_read;
  }
  std::vector<EvictionCandidate> victims;
  const size_t victim_count = (samples.size() + kSamplesPerVictim - 1) / kSamplesPerVictim;
  for (Sample& sample : sort_first(victim_count, [](const Sample& sample) {
         // The history of a key whose gets this node does not see means nothing.
         return std::tuple(sample.is_protected, !sample.observes_reads,
                           sample.candidate.retention_value, sample.write_time,
                           std::string_view(sample.candidate.key));
       })) {
    victims.push_back(std::move(sample.candidate));
  }
  return victims;
}

// The policy's clock counts turnovers of the node, and a namespace may replace its whole quota
// within one tick.
void NamespaceSampler::RankByRecency(std::vector<Sample>& samples) {
  std::ranges::sort(samples, std::greater(), [](const Sample& sample) {
    return std::tie(sample.access_time_seconds, sample.write_time, sample.candidate.key);
  });
  double min_rate = std::numeric_limits<double>::infinity();  // Of the newer unread values.
  uint64_t total_bytes = 0;
  uint64_t unread_bytes = 0;
  for (Sample& sample : samples) {
    if (!sample.observes_reads) continue;
    total_bytes += sample.candidate.charged_bytes;
    if (sample.history.read_count > 1) continue;
    double& value = sample.candidate.retention_value;
    // The factor keeps the order despite rounding.
    value = std::min(value, 0.999 * min_rate * sample.recompute_cost);
    if (sample.history.is_read || value == 0) continue;
    min_rate = value / sample.recompute_cost;
    unread_bytes += sample.candidate.charged_bytes;
  }
  if (unread_bytes <= total_bytes / kUnreadSurplusDivisor) return;
  for (Sample& sample : samples) {
    if (sample.history.read_count > 1) sample.candidate.retention_value = sample.repair_value;
  }
}

std::vector<NamespaceSampler::Sample> NamespaceSampler::DrawSamples(size_t index,
                                                                    Purpose purpose) const {
  const std::string& prefix = counter_.GetNamespaces()[index].prefix;
  const std::string start_after = GetPrefixStart(prefix);
  const std::string last_key = prefix + std::string(kMaxKeyBytes, '\xff');
  const uint64_t first_range = context_.environment.GetRandom() % INT32_MAX;
  const GroupIndex first_group =
      context_.environment.GetRandom() % context_.groups.GetParameters().group_count;
  std::vector<Sample> samples;
  WorkBudget budget;
  size_t range_count = 0;
  const auto needs_samples = [&] {
    return !budget.IsExhausted() &&
           (samples.size() < kMinSampleCount || range_count < kMinRangeCount);
  };
  // Each pass takes another range of each group.
  for (size_t pass = 0, previous_count = SIZE_MAX;
       needs_samples() && std::exchange(previous_count, range_count) != range_count; ++pass) {
    counter_.VisitGroups(index, first_group, [&](GroupIndex group) {
      const GroupStore& store = *context_.store.GetGroups().FindGroup(group);
      const RangeIndex& ranges = store.GetRanges();
      const size_t first = ranges.FindRangeAfter(start_after);
      const size_t count = ranges.FindRangeAfter(last_key) + 1 - first;
      budget.AddCost(kRowVisitCost);
      if (pass >= count || remover_.IsBlocked(group)) return needs_samples();
      ++range_count;
      store.VisitRecords(first + ScatterIndex(first_range + group + pass, count), start_after,
                         [&](const RecordView& record) {
                           if (!record.key.starts_with(prefix)) return false;
                           budget.AddCost(kRowVisitCost);
                           if (record.header.kind == RecordKind::kValue &&
                               (record.header.chunk_index || purpose == Purpose::kQuota) &&
                               counter_.FindIndex(record.key) == index) {
                             budget.AddCost(kSampleCost);
                             samples.push_back(EvaluateRecord(group, record, index, purpose));
                           }
                           return true;
                         });
      return needs_samples();
    });
  }
  return samples;
}

NamespaceSampler::Sample NamespaceSampler::EvaluateRecord(GroupIndex group,
                                                          const RecordView& record, size_t index,
                                                          Purpose purpose) const {
  const Ranking ranking =
      purpose == Purpose::kQuota ? Ranking::kWithoutProtection : Ranking::kDefault;
  const EntryHeader& header = record.header;
  const Entry entry = DecodeEntry(record.row);
  return {{group, std::string(record.key), accesses_.ComputeEvictionRank(entry, ranking),
           header.stripe.GetChunkSize(), index, GetChargedBytes(header.stripe.size_bytes)},
          header.version.counter,
          header.access_time_seconds,
          header.history,
          accesses_.EstimateRecomputeCost(entry),
          accesses_.ComputeRepairValue(entry, ranking),
          accesses_.ObservesReads(group, record.key)};
}

}  // namespace stripecache
