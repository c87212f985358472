#include "client/runtime/statistics_recorder.h"

#include <algorithm>
#include <bit>

#include "protocol/record.h"

namespace stripecache {
namespace {

constexpr int kMantissaBitCount = 4;

size_t GetBucketIndex(uint64_t microseconds) {
  const int shift =
      std::max<int>(std::bit_width(microseconds), kMantissaBitCount + 1) - kMantissaBitCount - 1;
  return (static_cast<size_t>(shift) << kMantissaBitCount) + (microseconds >> shift);
}

Duration GetBucketEnd(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBitCount, 1) - 1;
  return std::chrono::microseconds((index - (shift << kMantissaBitCount) + 1) << shift);
}

}  // namespace

void LatencyHistogram::AddLatency(Duration latency) {
  const size_t index = GetBucketIndex(latency / 1us);
  if (index >= counts_.size()) counts_.resize(index + 1);
  ++counts_[index];
  ++total_count_;
  max_latency_ = std::max(max_latency_, latency);
}

LatencySummary LatencyHistogram::ComputeSummary() const {
  const auto find_percentile = [this](uint64_t per_mille) {
    uint64_t count = 0;
    for (size_t index = 0; index < counts_.size(); ++index) {
      count += counts_[index];
      if (1000 * count >= per_mille * total_count_)
        return std::min(GetBucketEnd(index), max_latency_);
    }
    return max_latency_;
  };
  return {find_percentile(500), find_percentile(990), find_percentile(999), max_latency_};
}

void StatisticsRecorder::RecordCall(const CallSample& sample, const Status& status,
                                    Duration latency) {
  if (sample.kind == CallSample::Kind::kOther || status.GetCode() == StatusCode::kInterrupted)
    return;
  const std::lock_guard lock(mutex_);
  if (sample.kind == CallSample::Kind::kSet) {
    set_latencies_.AddLatency(latency);
    ++(status.IsOk() ? counts_.set_count : counts_.failed_set_count);
    if (status.IsOk()) counts_.written_bytes += sample.size_bytes;
    return;
  }
  get_latencies_.AddLatency(latency);
  if (status.IsOk()) {
    ++counts_.hit_count;
    if (sample.is_host_cache_hit) ++counts_.host_cache_hit_count;
    counts_.read_bytes += sample.size_bytes;
  } else if (status.GetCode() == StatusCode::kMiss) {
    ++counts_.miss_count;
    ++counts_.miss_counts_by_reason[status.GetMessage()];
  } else {
    ++counts_.failed_get_count;
  }
}

ClientStatistics StatisticsRecorder::GetStatistics() const {
  const std::lock_guard lock(mutex_);
  ClientStatistics statistics = counts_;
  using enum RecordKind;
  for (const RecordKind kind : {kDeleted, kEvicted, kExpired, kLost, kNoRecord})
    statistics.miss_counts_by_reason.emplace(GetRecordKindName(kind), 0);
  statistics.get_latency = get_latencies_.ComputeSummary();
  statistics.set_latency = set_latencies_.ComputeSummary();
  return statistics;
}

}  // namespace stripecache
