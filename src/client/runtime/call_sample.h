// What an operation contributes to the statistics of its client.
#pragma once

#include <cstdint>

namespace stripecache {

// An operation that is counted has the method `CallSample GetCallSample() const`.
struct CallSample {
  enum class Kind : uint8_t { kOther, kGet, kSet };

  Kind kind = Kind::kOther;
  uint64_t size_bytes = 0;
  bool is_host_cache_hit = false;
};

}  // namespace stripecache
