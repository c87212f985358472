// Compares eviction policies on synthetic traces. Usage: eviction_policies [CAPACITY_IN_OBJECTS]
//
// Each cell is the percentage of recompute cost that misses incur, and in parentheses the miss
// percentage of objects above 32 MB, over three seeds. The cache starts empty, and the first
// access to an object counts.
#include <fmt/core.h>

#include <array>
#include <cstdlib>

#include "caches.h"
#include "traces.h"

namespace stripecache {
namespace {

struct MissRatio {
  double requested = 0;
  double missed = 0;

  void AddRequest(double weight, bool is_hit) {
    requested += weight;
    missed += is_hit ? 0 : weight;
  }
  double GetPercentage() const { return 100 * missed / requested; }
};

void ReplayTrace(const Trace& trace, std::string_view policy_name, double capacity_megabytes,
                 MissRatio& all, MissRatio& large) {
  const auto policy = CreatePolicy(policy_name, trace.objects, capacity_megabytes);
  std::vector<bool> is_resident(trace.objects.size());
  double used_megabytes = 0;
  for (const auto& [index, is_get, is_counted, is_last] : trace.requests) {
    const TraceObject& object = trace.objects[index];
    if (is_get && is_counted) {
      all.AddRequest(object.recompute_cost, is_resident[index]);
      if (object.size_megabytes > 32) large.AddRequest(1, is_resident[index]);
    }
    if (is_get) is_resident[index] ? policy->RecordHit(index) : policy->RecordMiss(index);
    if (is_resident[index] || is_last) continue;
    used_megabytes += object.size_megabytes;
    while (used_megabytes > capacity_megabytes) {
      const uint32_t victim = policy->EvictObject();
      is_resident[victim] = false;
      used_megabytes -= trace.objects[victim].size_megabytes;
    }
    is_resident[index] = true;
    policy->InsertObject(index);
  }
}

void ComparePolicies(uint32_t capacity) {
  const std::array policy_names = {"lru", "s3-fifo", "gdsf", "learned"};
  const std::array traces_by_seed = {GenerateTraces(capacity, 1), GenerateTraces(capacity, 2),
                                     GenerateTraces(capacity, 3)};
  fmt::print("| {:24} |", "trace");
  for (const char* name : policy_names) fmt::print(" {:>13} |", name);
  for (size_t index = 0; index < traces_by_seed[0].size(); ++index) {
    fmt::print("\n| {:24} |", traces_by_seed[0][index].name);
    for (const char* name : policy_names) {
      MissRatio all;
      MissRatio large;
      for (const auto& traces : traces_by_seed) {
        ReplayTrace(traces[index], name, capacity * kMeanObjectMegabytes, all, large);
      }
      fmt::print(" {:6.2f} ({:4.1f}) |", all.GetPercentage(), large.GetPercentage());
    }
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::ComparePolicies(argument_count > 1 ? std::max(std::atoi(arguments[1]), 10) : 1000);
}
