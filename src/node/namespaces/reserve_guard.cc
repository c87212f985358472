#include "node/namespaces/reserve_guard.h"

#include <limits>

#include "node/namespaces/random_fraction.h"

namespace stripecache {

ReserveGuard::ReserveGuard(Environment& environment, const UsageCounter& counter,
                           UsageEstimator& estimator)
    : environment_(environment), counter_(counter), estimator_(estimator) {
  estimator.AddListener([this] { StartInterval(); });
}

bool ReserveGuard::MayEvict(size_t index, uint64_t size_bytes, uint64_t selected_bytes,
                            EvictionCause cause) const {
  // A sum includes an eviction up to three intervals later.
  constexpr double kSurplusFractionPerInterval = 1.0 / 3;
  if (counter_.GetNamespaces()[index].limits.reserve_bytes == 0) return true;
  const double surplus_bytes = estimator_.EstimateMinUsage(index) - GetReserve(index, cause);
  const uint64_t evicted_bytes = index < evicted_bytes_.size() ? evicted_bytes_[index] : 0;
  return static_cast<double>(size_bytes + selected_bytes) <= surplus_bytes &&
         static_cast<double>(evicted_bytes + selected_bytes) +
                 rounding_fraction_ * static_cast<double>(size_bytes) <
             surplus_bytes * kSurplusFractionPerInterval * estimator_.GetNodeShare(index);
}

void ReserveGuard::RecordEviction(size_t index, uint64_t size_bytes) {
  evicted_bytes_.resize(counter_.GetNamespaces().size());
  evicted_bytes_[index] += size_bytes;
}

double ReserveGuard::GetReserveRatio(size_t index, EvictionCause cause) const {
  if (counter_.GetNamespaces()[index].limits.reserve_bytes == 0)
    return std::numeric_limits<double>::infinity();
  return estimator_.EstimateMinUsage(index) / std::max(GetReserve(index, cause), 1.0);
}

double ReserveGuard::GetReserve(size_t index, EvictionCause cause) const {
  return static_cast<double>(
      ScaleBytes(counter_.GetNamespaces()[index].limits.reserve_bytes,
                 MayScaleReserves(cause) ? estimator_.GetReserveFactor() : 1));
}

void ReserveGuard::StartInterval() {
  evicted_bytes_.clear();
  rounding_fraction_ = DrawFraction(environment_);
}

}  // namespace stripecache
