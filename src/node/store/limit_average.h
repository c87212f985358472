// The usual limit of a node's pool, which ignores brief changes of the heap.
#pragma once

#include <cstdint>
#include <optional>

namespace stripecache {

// Follows the measured limit while the node has room. On a nearly full node, it is a moving
// average that stays within a tolerance of the measurements.
class LimitAverage {
 public:
  struct Measurement {
    uint64_t limit_bytes = 0;
    uint64_t object_bytes = 0;
    // The free memory that the objects must leave below the usual limit to cause no eviction.
    uint64_t required_free_bytes = 0;
  };

  uint64_t GetUsualLimit() const { return usual_limit_bytes_; }

  // Applies a measurement, as far as it has an effect without delay.
  void ApplyMeasurement(const Measurement& measurement, uint64_t tolerance_bytes);
  // Call once a second.
  void HandleTick(const Measurement& measurement, bool is_cache_full);

  // Call once the objects of a predecessor are adopted.
  void RecordAdoption(uint64_t object_bytes) { peak_object_bytes_ = object_bytes; }
  // Continues the average of a predecessor with the same --memory.
  void InheritLimit(uint64_t usual_limit_bytes) {
    predecessor_limit_bytes_ = usual_limit_bytes_ = usual_limit_bytes;
  }

 private:
  uint64_t usual_limit_bytes_ = 0;
  std::optional<uint64_t> predecessor_limit_bytes_;
  int64_t tick_count_ = 0;
  uint64_t peak_object_bytes_ = 0;
};

}  // namespace stripecache
