// Estimates the present usage of each namespace in the whole cluster.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "node/namespaces/usage_counter.h"

namespace stripecache {

// The controller's sum is exact, but two or three heartbeats old. The node adds the changes that it
// has since seen in its own groups, scaled to all groups. That needs no controller, and is exact if
// the node votes in every group. See journal/quotas.md.
class UsageEstimator {
 public:
  struct Estimate {
    double used_bytes = 0;
    double deviation_bytes = 0;  // The standard deviation of the error.
    double summed_bytes = 0;     // The controller's last sum, or 0.

    double GetLowerBound() const { return used_bytes - 2 * deviation_bytes; }
  };

  UsageEstimator(NodeContext& context, const UsageCounter& counter);

  // Returns the latest sample, for a heartbeat.
  std::optional<UsageSample> GetSample() const;
  // `wall_time` is the controller's, in the same reply.
  void HandleHeartbeatReply(const std::optional<ClusterUsage>& usage, Duration wall_time);
  // `listener` runs after each sample, once in a heartbeat interval.
  void AddListener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

  Estimate EstimateUsage(size_t index) const;
  // Returns a usage that the namespace almost certainly has, also while nodes are missing.
  double EstimateMinUsage(size_t index) const;
  // Returns the fraction of all keys that the node counts.
  double GetCountedFraction() const;
  // Returns the node's part of the namespace. The parts of all nodes add up to about 1.
  double GetNodeShare(size_t index) const;
  double GetReserveFactor() const { return reserve_factor_; }

 private:
  struct Snapshot {
    UsageSample sample;
    std::vector<double> square_sums;
    std::vector<double> change_square_sums;
  };
  struct Baseline {
    Snapshot own;
    std::vector<uint64_t> used_bytes;  // Of the cluster.
  };

  void ScheduleSample();
  void TakeSample(Duration time);
  Duration GetControllerTime() const;

  NodeContext& context_;
  const UsageCounter& counter_;
  Duration controller_time_offset_{0};
  std::deque<Snapshot> snapshots_;  // The oldest first.
  std::optional<Baseline> baseline_;
  double reserve_factor_ = 1;
  std::vector<std::function<void()>> listeners_;
  std::optional<Handle> timer_;
};

}  // namespace stripecache
