#include "node/eviction/write_burst_detector.h"

#include <algorithm>

namespace stripecache {

void WriteBurstDetector::Counts::AddCounts(const Counts& other) {
  write_count += other.write_count;
  written_bytes += other.written_bytes;
  first_read_count += other.first_read_count;
}

void WriteBurstDetector::RecordWrite(uint8_t read_count, double size_bytes) {
  recent_[0][std::min<size_t>(read_count, kReadCountLimit)].AddCounts({1, size_bytes});
}

void WriteBurstDetector::RecordHit(AccessHistory history) {
  if (!history.is_read && history.read_count < kReadCountLimit)
    ++recent_[0][history.read_count].first_read_count;
}

void WriteBurstDetector::EndInterval(size_t tick_count, double weight) {
  for (size_t index = 0; index < kReadCountLimit; ++index) {
    usual_[index].AddCounts(recent_[0][index]);
    usual_[index].write_count *= weight;
    usual_[index].first_read_count *= weight;
  }
  // The reads of a long interval may all precede its writes, so it counts from its start.
  const auto shift = static_cast<ptrdiff_t>(std::clamp<size_t>(tick_count, 1, recent_.size() - 1));
  std::fill(recent_.begin(), std::shift_right(recent_.begin(), recent_.end(), shift), Interval());
}

std::optional<uint8_t> WriteBurstDetector::FindBurst() const {
  // Of the usual first reads for each write. Values that follow a miss are rarely read in any
  // workload, so any read of one counts as usual.
  constexpr std::array<double, kReadCountLimit> kMaxReadShares = {0.25, 0};
  Interval sums;
  double total_bytes = 0;
  for (const Interval& interval : recent_) {
    for (size_t index = 0; index < sums.size(); ++index) {
      sums[index].AddCounts(interval[index]);
      total_bytes += interval[index].written_bytes;
    }
  }
  for (size_t index = 0; index < kReadCountLimit; ++index) {
    if (sums[index].written_bytes > total_bytes / 2 &&
        sums[index].first_read_count * usual_[index].write_count <=
            kMaxReadShares[index] * usual_[index].first_read_count * sums[index].write_count) {
      return static_cast<uint8_t>(index);
    }
  }
  return std::nullopt;
}

}  // namespace stripecache
