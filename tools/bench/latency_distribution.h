// The quantiles of the latencies of calls.
#pragma once

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <vector>

#include "bench/sample.h"
#include "bench/statistics.h"

namespace stripecache {

using SampleList = std::vector<const Sample*>;

inline double ToMilliseconds(Duration duration) {
  return std::round(ToSeconds(duration) * 1e6) / 1e3;
}

inline size_t CountOutcome(const SampleList& samples, SampleOutcome outcome) {
  return std::ranges::count(samples, outcome, &Sample::outcome);
}

// The times between two instants of each sample. A call without an answer has infinite latency.
class LatencyDistribution {
 public:
  explicit LatencyDistribution(const SampleList& samples,
                               TimePoint Sample::*from = &Sample::scheduled_time,
                               TimePoint Sample::*to = &Sample::verified_time) {
    for (const Sample* sample : samples) {
      const bool is_answered = sample->outcome < SampleOutcome::kRefused;
      latencies_ms_.push_back(is_answered ? ToMilliseconds(sample->*to - sample->*from)
                                          : kInfiniteLatency);
    }
    std::ranges::sort(latencies_ms_);
  }

  double GetQuantileMs(double quantile) const { return GetQuantile(latencies_ms_, quantile); }

  nlohmann::ordered_json GetSummary() const {
    return {{"count", latencies_ms_.size()},   {"p50_ms", GetQuantileMs(0.5)},
            {"p90_ms", GetQuantileMs(0.9)},    {"p99_ms", GetQuantileMs(0.99)},
            {"p999_ms", GetQuantileMs(0.999)}, {"max_ms", GetQuantileMs(1)}};
  }

  // Returns five points for each power of ten of the tail probability.
  nlohmann::ordered_json GetCurve() const {
    nlohmann::ordered_json curve = nlohmann::ordered_json::array();
    for (int i = 0; std::pow(10, i / 5.0) <= static_cast<double>(latencies_ms_.size()); ++i) {
      const double quantile = 1 - std::pow(10, -i / 5.0);
      curve.push_back({{"quantile", quantile}, {"latency_ms", GetQuantileMs(quantile)}});
    }
    return curve;
  }

 private:
  std::vector<double> latencies_ms_;
};

}  // namespace stripecache
