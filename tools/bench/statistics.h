// Arithmetic that the parts of the report share.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace stripecache {

// JSON has no infinity, and null would compare as 0 in some languages.
inline constexpr double kInfiniteLatency = std::numeric_limits<double>::max();

inline double DivideOrZero(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

// Uses the nearest-rank method. Returns 0 if there are no values.
inline double GetQuantile(std::span<const double> sorted_values, double quantile) {
  if (sorted_values.empty()) return 0;
  const double rank = std::ceil(quantile * static_cast<double>(sorted_values.size()) - 1e-9);
  return sorted_values[static_cast<size_t>(std::max(rank, 1.0)) - 1];
}

}  // namespace stripecache
