// Remembers when the node stored its latest records.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <string_view>
#include <utility>

#include "common/time.h"

namespace stripecache {

// Lets a listing prove that no write overlapped it, without comparing the clocks of two machines.
class RecentWrites {
 public:
  explicit RecentWrites(TimePoint start_time) : forgotten_time_(start_time) {}

  void RecordWrite(std::string_view key, TimePoint now) {
    if (times_.size() == kGenerationSize) {
      forgotten_time_ = std::max(forgotten_time_, std::exchange(previous_end_time_, now));
      previous_times_ = std::exchange(times_, {});
    }
    times_[HashKey(key)] = now;
  }

  // Returns an upper bound of the time at which the node stored its record of `key`.
  TimePoint GetWriteTimeBound(std::string_view key) const {
    const uint64_t hash = HashKey(key);
    for (const auto* times : {&times_, &previous_times_}) {
      if (const auto found = times->find(hash); found != times->end()) return found->second;
    }
    return forgotten_time_;
  }

 private:
  static constexpr size_t kGenerationSize = 400;

  static uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

  absl::flat_hash_map<uint64_t, TimePoint> times_;
  absl::flat_hash_map<uint64_t, TimePoint> previous_times_;
  TimePoint previous_end_time_;
  TimePoint forgotten_time_;  // No write that neither map has is later.
};

}  // namespace stripecache
