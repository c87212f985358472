#include "node/namespaces/usage_estimator.h"

#include <algorithm>
#include <cmath>

namespace stripecache {

UsageEstimator::UsageEstimator(NodeContext& context, const UsageCounter& counter)
    : context_(context), counter_(counter) {
  context.access.AddListener([this] { ScheduleSample(); });
  ScheduleSample();
}

std::optional<UsageSample> UsageEstimator::GetSample() const {
  return snapshots_.empty() ? std::nullopt : std::optional(snapshots_.back().sample);
}

void UsageEstimator::HandleHeartbeatReply(const std::optional<ClusterUsage>& usage,
                                          Duration wall_time) {
  controller_time_offset_ = wall_time - context_.environment.GetTime().time_since_epoch();
  if (!usage) return;
  reserve_factor_ = usage->reserve_factor >= 0 ? std::min(usage->reserve_factor, 1.0) : 1;
  for (const Snapshot& snapshot : snapshots_) {
    const UsageSample& sample = snapshot.sample;
    if (sample.time == usage->time && sample.prefix_hash == usage->prefix_hash &&
        sample.group_count > 0 && sample.namespaces.size() == usage->used_bytes.size()) {
      baseline_ = {snapshot, usage->used_bytes};
    }
  }
}

UsageEstimator::Estimate UsageEstimator::EstimateUsage(size_t index) const {
  const double fraction = GetCountedFraction();
  if (fraction == 0) return {};
  const UsageCounter::NamespaceState& state = counter_.GetNamespaces()[index];
  Estimate estimate{static_cast<double>(state.counts.totals.used_bytes) / fraction};
  double square_sum = state.counts.square_sum;
  if (baseline_ && baseline_->own.sample.prefix_hash == counter_.GetPrefixHash() &&
      index < baseline_->used_bytes.size()) {
    const Snapshot& own = baseline_->own;
    estimate.summed_bytes = static_cast<double>(baseline_->used_bytes[index]);
    estimate.used_bytes += estimate.summed_bytes -
                           static_cast<double>(own.sample.namespaces[index].used_bytes) *
                               context_.groups.GetParameters().group_count / own.sample.group_count;
    // A value that was both added and removed since the sample causes no error.
    square_sum = std::clamp(state.change_square_sum - own.change_square_sums[index], 0.0,
                            square_sum + own.square_sums[index]);
  }
  estimate.deviation_bytes = std::sqrt(square_sum * (1 - fraction)) / fraction;
  return estimate;
}

double UsageEstimator::EstimateMinUsage(size_t index) const {
  // Of the weight of a group in the sum, if a quarter of the nodes have not reported.
  constexpr double kWeightVariance = 1.0 / 48;
  const Estimate estimate = EstimateUsage(index);
  const double fraction = GetCountedFraction();
  if (fraction == 0 || fraction == 1) return estimate.used_bytes;
  const double sum_variance =
      kWeightVariance * counter_.GetNamespaces()[index].counts.square_sum / fraction;
  return estimate.used_bytes -
         3 * std::sqrt(estimate.deviation_bytes * estimate.deviation_bytes + sum_variance);
}

double UsageEstimator::GetCountedFraction() const {
  return static_cast<double>(counter_.GetGroupCount()) /
         context_.groups.GetParameters().group_count;
}

double UsageEstimator::GetNodeShare(size_t index) const {
  const auto own_bytes =
      static_cast<double>(counter_.GetNamespaces()[index].counts.totals.used_bytes);
  return own_bytes / std::max({EstimateUsage(index).used_bytes, own_bytes, 1.0}) /
         static_cast<double>(counter_.GetSlotCount());
}

void UsageEstimator::ScheduleSample() {
  if (!counter_.HasNamespaces()) {
    timer_.reset();
    snapshots_.clear();
    baseline_.reset();
    return;
  }
  if (timer_) return;
  const Duration interval = context_.options.membership.heartbeat_interval;
  const Duration now = GetControllerTime();
  // A correction of the offset must not repeat the sample that has just been taken.
  const Duration time = ((now + interval / 8) / interval + 1) * interval;
  timer_ = context_.environment.StartTimer(time - now, [this, time, interval] {
    timer_.reset();
    // After a pause, or a change of the controller's clock, the sample would be of another instant.
    if (std::chrono::abs(GetControllerTime() - time) < interval / 8) TakeSample(time);
    for (const auto& listener : listeners_) listener();
    ScheduleSample();
  });
}

void UsageEstimator::TakeSample(Duration time) {
  constexpr size_t kMaxSnapshotCount = 4;
  if (snapshots_.size() == kMaxSnapshotCount) snapshots_.pop_front();
  Snapshot& snapshot = snapshots_.emplace_back();
  snapshot.sample = {time, counter_.GetPrefixHash(), counter_.GetGroupCount(),
                     context_.store.GetBudget().GetPermanentCapacity()};
  const auto& namespaces = counter_.GetNamespaces();
  for (size_t index = 0; index + 1 < namespaces.size(); ++index) {
    snapshot.sample.namespaces.push_back(namespaces[index].counts.totals);
    snapshot.square_sums.push_back(namespaces[index].counts.square_sum);
    snapshot.change_square_sums.push_back(namespaces[index].change_square_sum);
  }
}

Duration UsageEstimator::GetControllerTime() const {
  return context_.environment.GetTime().time_since_epoch() + controller_time_offset_;
}

}  // namespace stripecache
