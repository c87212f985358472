#include "node/eviction/quota_enforcer.h"

#include <algorithm>

#include "common/text.h"
#include "node/eviction/key_position.h"
#include "node/namespaces/random_fraction.h"

namespace stripecache {
namespace {

constexpr Duration kStepInterval = 1ms;
// From this part of the quota on, a sum confirms that the namespace is about to reach it.
constexpr double kNearQuotaFraction = 0.9;

double GetChargedSize(const Record& record) {
  return record.IsValue() ? static_cast<double>(GetChargedBytes(record.stripe.size_bytes)) : 0;
}

}  // namespace

QuotaEnforcer::QuotaEnforcer(NodeContext& context, NamespaceTracker& namespaces,
                             AccessTracker& accesses, ObjectRemover& remover)
    : context_(context), namespaces_(namespaces), accesses_(accesses), remover_(remover) {
  namespaces.estimator.AddListener([this] { AddSharesOfExcess(); });
}

Status QuotaEnforcer::ValidateValueSize(std::string_view key, uint64_t stored_bytes) const {
  if (stored_bytes == 0 || !HasQuota(key)) return {};
  const auto& [prefix, limits] = *context_.access.FindNamespace(key);
  if (GetChargedBytes(stored_bytes) <= limits.quota_bytes) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the value takes {} bytes, which exceeds the quota of {} bytes of namespace {}",
                   GetChargedBytes(stored_bytes), limits.quota_bytes, QuoteText(prefix));
}

void QuotaEnforcer::RecordCommit(GroupIndex group, std::string_view key, const Record& previous,
                                 const Record& record) {
  const double growth_bytes = GetChargedSize(record) - GetChargedSize(previous);
  if (growth_bytes <= 0 || !HasQuota(key) ||
      !GetKeyPosition(key, *context_.groups.GetConfiguration(group), context_.self).is_first) {
    return;
  }
  // A client of release 0.3.1 does not announce the size. Evicting others would make no room.
  if (!ValidateValueSize(key, record.stripe.size_bytes).IsOk())
    return RemoveVictim(group, std::string(key));
  const size_t index = namespaces_.counter.FindIndex(key);
  const double excess_bytes = EstimateExcess(index, growth_bytes);
  if (excess_bytes <= 0) return;
  // The addition makes up for a first member that is down, and for two that choose one victim.
  const double demand_bytes = growth_bytes + std::min(growth_bytes, excess_bytes / 8);
  // Rounding up is safe only if all other nodes see the result at once.
  AddDemand(index, {std::min(excess_bytes, demand_bytes),
                    namespaces_.estimator.GetCountedFraction() == 1});
}

void QuotaEnforcer::RecordEviction(std::string_view key) {
  if (HasQuota(key))
    eviction_times_[namespaces_.counter.FindIndex(key)] = context_.environment.GetTime();
}

bool QuotaEnforcer::HasQuota(std::string_view key) const {
  const auto* found = context_.access.FindNamespace(key);
  return found != nullptr && found->second.quota_bytes > 0;
}

bool QuotaEnforcer::IsNearQuota(std::string_view key) const {
  if (!HasQuota(key)) return false;
  const size_t index = namespaces_.counter.FindIndex(key);
  const UsageEstimator::Estimate estimate = namespaces_.estimator.EstimateUsage(index);
  return std::max(estimate.used_bytes, estimate.summed_bytes) >=
         kNearQuotaFraction * GetQuota(index);
}

double QuotaEnforcer::GetQuota(size_t index) const {
  return static_cast<double>(namespaces_.counter.GetNamespaces()[index].limits.quota_bytes);
}

double QuotaEnforcer::EstimateExcess(size_t index, double new_bytes) const {
  const UsageEstimator::Estimate estimate = namespaces_.estimator.EstimateUsage(index);
  const double quota_bytes = GetQuota(index);
  // The first evictions show that the quota is reached, some intervals before a sum does.
  const auto eviction = eviction_times_.find(index);
  const bool is_near_quota =
      estimate.summed_bytes >= kNearQuotaFraction * quota_bytes ||
      (eviction != eviction_times_.end() && context_.environment.GetTime() - eviction->second <
                                                context_.options.membership.heartbeat_interval);
  // Far from the quota, an error must not evict. Near it, the errors of the nodes cancel out.
  if (new_bytes == 0 || !is_near_quota || estimate.used_bytes == 0)
    return estimate.GetLowerBound() - quota_bytes;
  return estimate.used_bytes - new_bytes * (1 / namespaces_.estimator.GetCountedFraction() - 1) -
         quota_bytes;
}

void QuotaEnforcer::AddSharesOfExcess() {
  // The nodes that see none of the evictions repeat them until a sum includes them.
  const double fraction = std::clamp(namespaces_.estimator.GetCountedFraction(), 1.0 / 3, 0.75);
  for (size_t index = 0; index < namespaces_.counter.GetNamespaces().size(); ++index) {
    if (GetQuota(index) == 0) continue;
    const double demand_bytes =
        EstimateExcess(index) * fraction * namespaces_.estimator.GetNodeShare(index);
    if (demand_bytes > 0 && !demands_.contains(index)) AddDemand(index, {demand_bytes});
  }
}

void QuotaEnforcer::AddDemand(size_t index, const Demand& demand) {
  const uint64_t hash = namespaces_.counter.GetPrefixHash();
  if (std::exchange(prefix_hash_, hash) != hash) demands_.clear();
  demands_[index] = {demands_[index].size_bytes + demand.size_bytes, demand.rounds_up};
  if (!timer_) ScheduleStep(0s);
}

void QuotaEnforcer::ScheduleStep(Duration delay) {
  timer_ = context_.environment.StartTimer(delay, [this] {
    timer_.reset();
    if (prefix_hash_ != namespaces_.counter.GetPrefixHash()) demands_.clear();
    if (demands_.empty()) return;
    // Half of the batches remain available to the evictions that sets wait for.
    if (remover_.GetBatchCount() < ObjectRemover::kMaxBatchCount / 2) {
      auto demand = demands_.upper_bound(last_index_);
      if (demand == demands_.end()) demand = demands_.begin();
      last_index_ = demand->first;
      EvictObjects(demand->first, demand->second);
      if (demand->second.size_bytes <= 0) demands_.erase(demand);
    }
    if (!demands_.empty()) ScheduleStep(kStepInterval);
  });
}

void QuotaEnforcer::EvictObjects(size_t index, Demand& demand) {
  accesses_.UpdatePolicy();
  double remaining_bytes = std::exchange(demand.size_bytes, 0);
  if (GetQuota(index) == 0) return;
  bool has_evicted = false;
  for (EvictionCandidate& victim :
       sampler_.SelectVictims(index, NamespaceSampler::Purpose::kQuota)) {
    // Other nodes or deletes may have ended the excess meanwhile.
    const UsageEstimator::Estimate estimate = namespaces_.estimator.EstimateUsage(index);
    if (estimate.used_bytes + 2 * estimate.deviation_bytes <= GetQuota(index)) return;
    if (!remover_.ConfirmQuorum(victim.group)) continue;
    const auto size_bytes = static_cast<double>(victim.charged_bytes);
    if (!std::exchange(demand.rounds_up, false) &&
        DrawFraction(context_.environment) * size_bytes >= remaining_bytes) {
      return;
    }
    RemoveVictim(victim.group, std::move(victim.key));
    has_evicted = true;
    if ((remaining_bytes -= size_bytes) <= 0) return;
  }
  if (has_evicted) demand.size_bytes = remaining_bytes;
}

void QuotaEnforcer::RemoveVictim(GroupIndex group, std::string key) {
  namespaces_.counter.CountEvent(key, &UsageCounter::EventCounts::quota_eviction_count);
  remover_.RemoveObjects(group, {std::move(key)}, EvictionCause::kQuota);
}

}  // namespace stripecache
