// Decides which zone policy applies to the present nodes, and which zones are down.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "controller/capacity_tracker.h"
#include "controller/node_registry.h"
#include "placement/slot_planner.h"

namespace stripecache {

// A zone is down while less than half of its memory is available. Its slots then stay with its
// nodes until those return or are removed, because other zones would have to evict for them.
class ZoneTracker {
 public:
  // The arguments must outlive the tracker.
  ZoneTracker(const ControllerOptions& options, const ClusterParameters& parameters,
              const NodeRegistry& registry, const CapacityTracker& capacity)
      : options_(options), parameters_(parameters), registry_(registry), capacity_(capacity) {}

  bool IsEnabled() const { return is_enabled_; }
  // Fails with kRefused, and changes nothing, if the present zones allow no policy.
  Status EnableZones();
  // Enables zones if `configuration` has them. The groups are the only record of that setting.
  void ObserveConfiguration(const GroupConfiguration& configuration);

  // Sets the fields of `input` that depend on zones. `counts_toward_slots` is parallel to the
  // registry's nodes, and says which of them N may rely on.
  void UpdatePolicy(const std::vector<bool>& counts_toward_slots, TimePoint now,
                    PlannerInput& input);

  // These two use the result of the last UpdatePolicy.
  ZoneLayout BuildLayout(const std::vector<Member>& members) const;
  bool IsZoneDown(const std::string& zone) const { return outage_end_times_.contains(zone); }

  // Fails with kRefused if the cluster survives a zone now, but would not without `node_ids`,
  // unless those are all remaining nodes of their zones.
  Status ValidateDrain(const std::vector<std::string>& node_ids) const;

 private:
  // Whether the node's memory belongs to its zone, even if it is absent now.
  bool IsExpected(const RegisteredNode& node) const;
  // Sums the expected nodes that satisfy `is_counted`.
  ZoneSizes SumZones(absl::FunctionRef<bool(const RegisteredNode&)> is_counted) const;
  // Also fails if the zones alone would make the groups too small for the stored stripes.
  Result<ZonePolicy> ChoosePolicy(const ZoneSizes& zones) const;
  void DetectOutages(const ZoneSizes& expected_zones, TimePoint now);

  const ControllerOptions& options_;
  const ClusterParameters& parameters_;
  const NodeRegistry& registry_;
  const CapacityTracker& capacity_;
  bool is_enabled_ = false;
  ZonePolicy policy_;
  std::map<std::string, TimePoint, std::less<>> outage_end_times_;  // By zone that is down.
};

}  // namespace stripecache
