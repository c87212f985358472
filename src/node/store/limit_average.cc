#include "node/store/limit_average.h"

#include <algorithm>

#include "storage/arena.h"

namespace stripecache {

void LimitAverage::ApplyMeasurement(const Measurement& measurement, uint64_t tolerance_bytes) {
  const auto [limit_bytes, object_bytes, required_free_bytes] = measurement;
  const uint64_t min_bytes = SubtractSaturating(limit_bytes, tolerance_bytes);
  const uint64_t max_bytes = limit_bytes + tolerance_bytes;
  if (tick_count_ == 0 && peak_object_bytes_ > 0) {
    // After an adoption, the first measurements lack the code and include the inventory.
    const uint64_t peak_limit_bytes = peak_object_bytes_ + required_free_bytes;
    usual_limit_bytes_ =
        std::clamp(predecessor_limit_bytes_.value_or(std::max(peak_limit_bytes, limit_bytes)),
                   min_bytes, max_bytes);
    return;
  }
  const bool is_nearly_full = object_bytes + required_free_bytes > min_bytes;
  usual_limit_bytes_ =
      is_nearly_full ? std::clamp(usual_limit_bytes_, min_bytes, max_bytes) : limit_bytes;
}

void LimitAverage::HandleTick(const Measurement& measurement, bool is_cache_full) {
  // The time constant of the average, in seconds.
  constexpr int64_t kMaxTickCount = 1800;
  const auto compute_average = [&](int64_t tick_count) {
    return usual_limit_bytes_ +
           static_cast<int64_t>(measurement.limit_bytes - usual_limit_bytes_) / tick_count;
  };
  tick_count_ = predecessor_limit_bytes_ ? kMaxTickCount : std::min(tick_count_ + 1, kMaxTickCount);
  peak_object_bytes_ = std::max(peak_object_bytes_, measurement.object_bytes);
  // A new process is still loading its code, so it adapts faster, as far as that displaces no
  // object. In a full cache, any decrease does.
  const uint64_t slow_average = compute_average(kMaxTickCount);
  const uint64_t peak_limit_bytes = peak_object_bytes_ + measurement.required_free_bytes;
  usual_limit_bytes_ =
      std::max(compute_average(tick_count_),
               is_cache_full ? slow_average : std::min(peak_limit_bytes, slow_average));
}

}  // namespace stripecache
