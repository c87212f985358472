#include "node/eviction/access_tracker.h"

#include <algorithm>
#include <vector>

#include "node/eviction/key_position.h"

namespace stripecache {
namespace {

// Smaller values, at full scale, are usually not results but their metadata.
constexpr uint64_t kMinLargeValueBytes = 256 * kKiB;

std::optional<double> GetRecomputeSeconds(std::string_view extension) {
  if (extension.empty()) return std::nullopt;
  const Duration cost = ParseRecordExtension(extension).recompute_cost;
  return cost > 0s ? std::optional(ToSeconds(cost)) : std::nullopt;
}

}  // namespace

void AccessTracker::RecordCommit(GroupIndex group, std::string_view key, const Record& record) {
  if (!record.IsValue()) return;
  UpdatePolicy();
  const uint8_t read_count = policy_.GetGhostCount(key);
  // The other members know neither the key's misses nor its reads.
  if (ObservesReads(group, key)) policy_.RecordNewValue(read_count, GetCodedBytes(record.stripe));
  policy_.RecordWrite(GetRecomputeSeconds(record.extension), GetCodedBytes(record.stripe));
  if (read_count == 0) return;
  std::optional<Entry> entry = store_.FindEntry(group, key);
  if (!entry || entry->header.version != record.version) return;
  AccessHistory history = entry->header.history;
  if (std::exchange(history.read_count, read_count) < read_count) {
    store_.UpdateHistory(group, key, *entry, history);
  }
}

void AccessTracker::RecordRead(GroupIndex group, std::string_view key) {
  UpdatePolicy();
  std::optional<Entry> entry = store_.FindEntry(group, key);
  if (!entry || entry->header.kind != RecordKind::kValue) return policy_.RecordMiss(key);
  store_.UpdateHistory(group, key, *entry, policy_.RecordHit(key, GetUsage(entry->header)));
}

void AccessTracker::UpdatePolicy() {
  if (!policy_.SetClock(store_.GetChunkStore().GetTurnovers())) return;
  std::shift_left(recent_ticks_.begin(), recent_ticks_.end(), 1);
  recent_ticks_.back() = {environment_.GetTime().time_since_epoch(),
                          ConvertToTick(store_.GetChunkStore().GetTurnovers())};
  std::vector<EvictionPolicy::Sample> samples;
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    const uint64_t value_count = store_.GetTotals().size_classes[size_class].value_count;
    if (value_count == 0) continue;
    const size_t first_index = samples.size();
    WorkBudget budget(1.0 / kSizeClassCount);
    const size_t visited_count = store_.GetGroups().SampleValues(
        size_class, EvictionPolicy::kSampleCount, cursors_[size_class], budget,
        [&](GroupIndex group, const RecordView& record) {
          if (ObservesReads(group, record.key)) samples.push_back({GetUsage(record.header)});
        });
    for (EvictionPolicy::Sample& sample : std::span(samples).subspan(first_index)) {
      sample.object_count = static_cast<double>(value_count) / static_cast<double>(visited_count);
    }
  }
  policy_.UpdateModel(samples);
}

bool AccessTracker::ObservesReads(GroupIndex group, std::string_view key) const {
  return groups_.IsVoter(group) &&
         GetKeyPosition(key, *groups_.GetConfiguration(group), self_).observes_reads &&
         !refresher_.IsHistoryOutdated(group, key);
}

double AccessTracker::EstimateRecomputeCost(const Entry& entry) const {
  return policy_.EstimateCost(GetRecomputeSeconds(entry.extension));
}

double AccessTracker::ComputeRetentionValue(const Entry& entry, Ranking ranking) const {
  if (store_.IsExpired(entry.header)) return 0;
  return policy_.GetSavingRate(GetUsage(entry.header), GetRecomputeSeconds(entry.extension),
                               ranking);
}

bool AccessTracker::IsInUse(const EntryHeader& header) const {
  const Duration age =
      environment_.GetTime().time_since_epoch() - std::chrono::seconds(header.access_time_seconds);
  return header.history.is_read && header.history.read_count > 1 && age < kInUseTimeout;
}

double AccessTracker::ComputeRepairValue(const Entry& entry, Ranking ranking) const {
  // Outweighs the range of sizes, but not that of recompute costs or the protection of new values.
  constexpr double kInUseFactor = 1000;
  return ComputeRetentionValue(entry, ranking) * (IsInUse(entry.header) ? kInUseFactor : 1);
}

double AccessTracker::ComputeEvictionRank(const Entry& entry, Ranking ranking) const {
  return environment_.GetTime() < repair_end_time_ || policy_.HasUnreadSurplus()
             ? ComputeRepairValue(entry, ranking)
             : ComputeRetentionValue(entry, ranking);
}

ObjectUsage AccessTracker::GetUsage(const EntryHeader& header) const {
  ObjectUsage usage{
      header.history,
      header.stripe.size_bytes * groups_.GetParameters().scale_divisor < kMinLargeValueBytes,
      GetCodedBytes(header.stripe)};
  const auto* const next = std::ranges::upper_bound(
      recent_ticks_, Duration(std::chrono::seconds(header.access_time_seconds)), {},
      &Tick::start_time);
  if (header.history.is_read && next != recent_ticks_.begin() &&
      static_cast<int32_t>(std::prev(next)->number - usage.last_use_tick) > 0) {
    usage.last_use_tick = std::prev(next)->number;
  }
  return usage;
}

}  // namespace stripecache
