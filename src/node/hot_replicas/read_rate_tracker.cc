#include "node/hot_replicas/read_rate_tracker.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

namespace stripecache {
namespace {

// A hot key is almost surely among the first keys of a window.
constexpr size_t kMaxTrackedKeyCount = 512;
// The node's "other reads" exclude this many of its busiest chunks, so that hot chunks on one node
// do not mask each other.
constexpr size_t kExcludedChunkCount = 4;
constexpr double kFullFactorNodeCount = 128;
// A replica that is read less often would not repay its fill.
constexpr double kMinReplicaReadsPerSecond = 4;

}  // namespace

ChunkLoad ReadRateTracker::RecordRead(TimePoint now, uint64_t key_hash, size_t node_count) {
  if (now - window_start_ >= options_.window) {
    if (IsIdle(now)) entries_.clear();
    FinishWindow(now - window_start_, node_count);
    window_start_ = now;
  }
  if (entries_.size() >= kMaxTrackedKeyCount && !entries_.contains(key_hash)) return {};
  Entry& entry = entries_[key_hash];
  ++entry.read_count;
  return entry.chunk_load;
}

void ReadRateTracker::RecordRedirect(uint64_t key_hash) {
  if (const auto entry = entries_.find(key_hash); entry != entries_.end())
    ++entry->second.redirect_count;
}

void ReadRateTracker::RecordSentBytes(uint64_t key_hash, uint64_t size_bytes) {
  window_bytes_ += size_bytes;
  if (const auto entry = entries_.find(key_hash); entry != entries_.end())
    entry->second.sampled_bytes += static_cast<double>(size_bytes);
}

double ReadRateTracker::GetColdBytesPerSecond(TimePoint now) const {
  const double rate = total_bytes_per_second_ - static_cast<double>(hot_bytes_per_second_);
  return IsIdle(now) ? 0 : std::max(0.0, rate);
}

void ReadRateTracker::FinishWindow(Duration elapsed, size_t node_count) {
  const double weight = std::min(1.0, ToSeconds(elapsed) / ToSeconds(2 * options_.window));
  const auto update_rate = [&](double& rate, uint64_t& amount) {
    rate = std::lerp(rate, static_cast<double>(amount) / ToSeconds(elapsed), weight);
    amount = 0;
  };
  std::vector<double> rates;
  for (auto& [key_hash, entry] : entries_) {
    ChunkLoad& chunk_load = entry.chunk_load;
    const uint64_t redirect_count = std::exchange(entry.redirect_count, 0);
    if (entry.read_count > redirect_count) {
      entry.sampled_read_count += static_cast<double>(entry.read_count - redirect_count);
      chunk_load.bytes_per_read = entry.sampled_bytes / entry.sampled_read_count;
      entry.sampled_read_count *= 1 - weight;
      entry.sampled_bytes *= 1 - weight;
    }
    window_bytes_ += redirect_count * std::llround(chunk_load.bytes_per_read);
    update_rate(chunk_load.reads_per_second, entry.read_count);
    if (chunk_load.reads_per_second < options_.min_reads_per_second / 2)
      chunk_load.reads_per_second = 0;
    rates.push_back(chunk_load.GetBytesPerSecond());
  }
  update_rate(total_bytes_per_second_, window_bytes_);
  std::sort(rates.begin(), rates.end(), std::greater());

  // At least half of the table is free for the next window's new keys.
  const double cutoff = rates.size() > kMaxTrackedKeyCount / 2 ? rates[kMaxTrackedKeyCount / 2] : 0;
  absl::erase_if(entries_, [&](const auto& entry) {
    return entry.second.chunk_load.GetBytesPerSecond() <= cutoff;
  });

  rates.resize(kExcludedChunkCount);
  const double other_bytes_per_second =
      std::max(1.0, total_bytes_per_second_ - std::accumulate(rates.begin(), rates.end(), 0.0));
  hot_bytes_per_second_ = 0;
  for (auto& [key_hash, entry] : entries_) {
    ChunkLoad& chunk_load = entry.chunk_load;
    chunk_load.share_count = ChooseShareCount(chunk_load, other_bytes_per_second, node_count);
    // An integer sum does not depend on the order of iteration.
    if (chunk_load.share_count > 1)
      hot_bytes_per_second_ += std::llround(chunk_load.GetBytesPerSecond());
  }
}

size_t ReadRateTracker::ChooseShareCount(const ChunkLoad& chunk_load, double other_bytes_per_second,
                                         size_t node_count) const {
  const double factor = options_.imbalance_factor *
                        std::min(1.0, static_cast<double>(node_count) / kFullFactorNodeCount);
  const double threshold =
      std::min(factor * other_bytes_per_second, options_.overload_bytes_per_second);
  const double rate = chunk_load.GetBytesPerSecond();
  if (chunk_load.reads_per_second < options_.min_reads_per_second ||
      rate <= std::max(threshold, options_.min_bytes_per_second)) {
    return 1;
  }
  // One redirected chunk already costs a get its second round trip, so a wide spread costs only
  // memory. Each share is at most half of the other reads.
  const double share_bytes_per_second = std::min(other_bytes_per_second, threshold) / 2;
  return static_cast<size_t>(std::ceil(std::min(
      rate / share_bytes_per_second, chunk_load.reads_per_second / kMinReplicaReadsPerSecond)));
}

}  // namespace stripecache
