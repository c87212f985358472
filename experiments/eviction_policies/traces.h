// Synthetic request traces with log-uniform object sizes of 1 to 64 MB.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace stripecache {

struct TraceObject {
  double size_megabytes = 0;
  double recompute_cost = 1;
};

struct TraceRequest {
  uint32_t object_index = 0;
  bool is_get = false;  // A get that misses is followed by a set.
  bool is_counted = true;
  bool is_last = false;  // No set follows a miss.
};

struct Trace {
  std::string name;
  std::vector<TraceObject> objects;
  std::vector<TraceRequest> requests;
};

inline constexpr double kMeanObjectMegabytes = 15.15;

// Returns traces for a cache that holds `capacity` objects of the mean size.
std::vector<Trace> GenerateTraces(uint32_t capacity, uint64_t seed);

}  // namespace stripecache
