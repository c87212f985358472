// Decides from which namespaces a node that is short of memory may evict.
#pragma once

#include <vector>

#include "node/namespaces/usage_estimator.h"
#include "protocol/eviction_cause.h"

namespace stripecache {

// Most nodes learn of another's eviction only with the next sum. So that they do not together take
// a namespace below its reserve, each may evict only its share of the surplus in each interval.
class ReserveGuard {
 public:
  ReserveGuard(Environment& environment, const UsageCounter& counter, UsageEstimator& estimator);

  // Whether a value of `size_bytes` may be evicted, after others with `selected_bytes`. Both are
  // charged sizes in the namespace `index`.
  bool MayEvict(size_t index, uint64_t size_bytes, uint64_t selected_bytes,
                EvictionCause cause) const;
  void RecordEviction(size_t index, uint64_t size_bytes);

  // Returns the lower bound of the usage, divided by the reserve. It is infinite without a reserve.
  double GetReserveRatio(size_t index, EvictionCause cause) const;
  // If not, the cause evicts nothing within a reserve, even if the node has no other objects.
  static bool MayScaleReserves(EvictionCause cause) {
    return cause != EvictionCause::kFirstSpare && cause != EvictionCause::kRepair;
  }

 private:
  double GetReserve(size_t index, EvictionCause cause) const;
  void StartInterval();

  Environment& environment_;
  const UsageCounter& counter_;
  const UsageEstimator& estimator_;
  std::vector<uint64_t> evicted_bytes_;  // In this interval, by index.
  // A share that is smaller than a value evicts it with a proportional probability.
  double rounding_fraction_ = 1;
};

}  // namespace stripecache
