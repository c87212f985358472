// Predicts from small samples how well bytes compress.
#pragma once

#include "compression/filter.h"
#include "stripecache/compression.h"

namespace stripecache {

inline constexpr size_t kSampleBytes = 4 * kKiB;

struct FilterChoice {
  Filter filter;
  double size_fraction = 1;  // The expected encoded size over the input size.
};

// Reads at most kSampleBytes of `block`.
FilterChoice ChooseFilter(ByteSpan block, Compression compression);

}  // namespace stripecache
