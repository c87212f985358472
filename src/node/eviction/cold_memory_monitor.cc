#include "node/eviction/cold_memory_monitor.h"

#include <algorithm>
#include <vector>

namespace stripecache {
namespace {

constexpr size_t kVictimCount = 16;
// VictimSelector ranks about 48 samples for each victim, which then include a cold one in 95%.
constexpr double kMinColdShare = 1.0 / 16;
constexpr size_t kSampleCount = 1024;
// A sample occupies the event loop for about 1 ms, so it is repeated often only near the threshold.
constexpr Duration kMinSampleInterval = 250ms;
constexpr Duration kMaxSampleInterval = 10s;

}  // namespace

void ColdMemoryMonitor::RecordVictim(GroupIndex group, std::string_view key, const Entry& value) {
  evicted_bytes_since_sample_ += GetHolderBytes(value.header.stripe);
  if (!accesses_.ObservesReads(group, key)) return;
  if (victims_.size() == kVictimCount) victims_.pop_front();
  victims_.push_back({accesses_.ComputeRetentionValue(value), accesses_.IsInUse(value.header)});
}

bool ColdMemoryMonitor::AreVictimsInUse() const {
  const size_t in_use_count = std::ranges::count(victims_, true, &Victim::is_in_use);
  return in_use_count > victims_.size() / 2;
}

bool ColdMemoryMonitor::IsColdMemoryExhausted(bool has_repair_taken_memory) {
  if (AreVictimsInUse() && (!has_repair_taken_memory || were_victims_in_use_before_repair_))
    return false;
  if (IsSampleOutdated()) {
    sample_time_ = context_.environment.GetTime();
    evicted_bytes_since_sample_ = 0;
    context_.environment.CountEvent("repair.cold_memory_sampled");
    cold_share_ = SampleColdShare();
  }
  return cold_share_ < kMinColdShare;
}

bool ColdMemoryMonitor::IsNextVictim(GroupIndex group, std::string_view key,
                                     const Entry& value) const {
  if (victims_.size() < kVictimCount || !accesses_.ObservesReads(group, key) ||
      accesses_.IsInUse(value.header) || accesses_.IsProtected(value.header)) {
    return false;
  }
  const double retention_value = accesses_.ComputeRetentionValue(value);
  const size_t higher_count = std::ranges::count_if(
      victims_, [&](const Victim& victim) { return victim.retention_value >= retention_value; });
  return higher_count > kVictimCount / 2;
}

double ColdMemoryMonitor::GetHolderBytesOfAllValues() const {
  double total_bytes = 0;
  for (const SizeClassTotals& totals : context_.store.GetTotals().size_classes)
    total_bytes += static_cast<double>(totals.holder_bytes);
  return total_bytes;
}

bool ColdMemoryMonitor::IsSampleOutdated() const {
  if (!sample_time_) return true;
  const Duration age = context_.environment.GetTime() - *sample_time_;
  // Samples are runs of adjacent keys, so the margin allows for a large error.
  const double margin = cold_share_ / 4 - kMinColdShare;
  const bool is_margin_used =
      static_cast<double>(evicted_bytes_since_sample_) >= margin * GetHolderBytesOfAllValues();
  return age >= (is_margin_used ? kMinSampleInterval : kMaxSampleInterval);
}

double ColdMemoryMonitor::SampleColdShare() {
  const auto& size_classes = context_.store.GetTotals().size_classes;
  const double total_bytes = GetHolderBytesOfAllValues();
  double cold_share = 0;
  for (size_t index = 0; index < kSizeClassCount; ++index) {
    if (size_classes[index].holder_bytes == 0) continue;
    const double class_share = static_cast<double>(size_classes[index].holder_bytes) / total_bytes;
    double sampled_bytes = 0;
    double cold_bytes = 0;
    WorkBudget budget(class_share / 2);
    context_.store.GetGroups().SampleValues(
        index, 1 + static_cast<size_t>(class_share * kSampleCount), cursors_[index], budget,
        [&](GroupIndex group, const RecordView& record) {
          if (!accesses_.ObservesReads(group, record.key)) return;
          const double size_bytes = GetCodedBytes(record.header.stripe);
          sampled_bytes += size_bytes;
          if (!accesses_.IsInUse(record.header) && !accesses_.IsProtected(record.header) &&
              !arbiter_.IsReserved(record.key)) {
            cold_bytes += size_bytes;
          }
        });
    if (sampled_bytes > 0) cold_share += class_share * cold_bytes / sampled_bytes;
  }
  return cold_share;
}

}  // namespace stripecache
