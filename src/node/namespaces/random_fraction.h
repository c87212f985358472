// A uniform random number, for rounding a node's share of the evictions to whole objects.
#pragma once

#include <cmath>

#include "net/environment.h"

namespace stripecache {

// Returns a number in [0, 1).
inline double DrawFraction(Environment& environment) {
  return std::ldexp(static_cast<double>(environment.GetRandom() >> 11), -53);
}

}  // namespace stripecache
