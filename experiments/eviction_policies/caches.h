// Simulated caches, one for each eviction policy.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "traces.h"

namespace stripecache {

// The simulator tracks residency and capacity, and tells the policy of each event.
class SimulatedPolicy {
 public:
  virtual ~SimulatedPolicy() = default;
  virtual void RecordHit(uint32_t object_index) = 0;
  virtual void RecordMiss(uint32_t /*object_index*/) {}
  virtual void InsertObject(uint32_t object_index) = 0;
  virtual uint32_t EvictObject() = 0;
};

// `name` is "lru", "s3-fifo", "gdsf" or "learned", which is the policy of the product.
std::unique_ptr<SimulatedPolicy> CreatePolicy(std::string_view name,
                                              const std::vector<TraceObject>& objects,
                                              double capacity_megabytes);

}  // namespace stripecache
