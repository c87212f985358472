// Checks the value id that each get returned against the writes of the run.
#pragma once

#include <span>

#include "bench/sample.h"

namespace stripecache {

// Changes a get's outcome from kOk to kStale, or from kMiss to kUnexpectedMiss, unless some write
// with that result started before the get returned and was not replaced before the get started. A
// write is replaced when another write that started after it returned is acknowledged. Until a
// key's first acknowledged write, any result is valid, since an earlier run may have set the key.
//
// Sorts `samples` by key and call time. Takes O(n log n) time.
void MarkStaleReads(std::span<Sample> samples);

}  // namespace stripecache
