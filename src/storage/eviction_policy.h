// Predicts how many hits an object will earn for the time that it stays in memory.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/serialization.h"

namespace stripecache {

struct AccessHistory {
  uint32_t access_tick = 0;
  uint8_t read_count = 0;

  STRIPECACHE_FIELDS(access_tick, read_count)
};

class EvictionPolicy {
 public:
  void AddObject(AccessHistory) {}
  void RemoveObject(AccessHistory) {}
  void AdvanceClock(double capacity_fraction) { clock_ += capacity_fraction * 64; }
  AccessHistory RecordWrite(AccessHistory previous) const {
    return {static_cast<uint32_t>(clock_), previous.read_count};
  }
  AccessHistory RecordRead(AccessHistory previous) const {
    return {static_cast<uint32_t>(clock_),
            static_cast<uint8_t>(std::min(previous.read_count + 1, 255))};
  }
  double GetHitRate(AccessHistory history) const {
    return (history.read_count + 1) / (clock_ - history.access_tick + 1);
  }

 private:
  double clock_ = 0;
};

}  // namespace stripecache
