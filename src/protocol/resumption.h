// The time limit that keeps a node that was declared dead from returning as a voter.
#pragma once

#include "common/time.h"

namespace stripecache {

// A process continues an incarnation without a confirmation only if the previous one
// ended at most this long ago. A reset that relies on `declare-dead` waits for longer.
inline constexpr Duration kMaxUnconfirmedOutage = 20s;

}  // namespace stripecache
