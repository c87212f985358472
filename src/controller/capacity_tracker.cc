#include "controller/capacity_tracker.h"

#include <absl/algorithm/container.h>

#include <cmath>

#include "placement/configuration.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

// The time for a node that has returned to learn the map and report its former slots.
constexpr Duration kReportTimeout = 5s;
// The longest time for moving slots after a loss of capacity.
constexpr Duration kShrinkDuration = 15min;
// The time after the last move until every coordinator has assigned the remaining repairs.
constexpr Duration kAssignmentTimeout = 15s;

}  // namespace

// A refused connection makes a node kDead at once, but so does every restart.
bool CapacityTracker::IsRemoved(const RegisteredNode& node) const {
  if (node.IsSuperseded()) return false;
  // Until the node reports, a drain from an earlier term may have been cancelled.
  const bool is_drained = node.drain.is_requested && node.drain.source == DrainSource::kThisTerm;
  return is_drained || node.IsDeclaredDead() ||
         (node.IsDead() && node.failure.time_since_heartbeat >= timeouts_.dead_timeout);
}

bool CapacityTracker::DetectLoweredMemory() {
  const auto previous_sizes = std::exchange(memory_sizes_, {});
  bool is_lowered = false;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    // An old store may have the size from before a reduction that is long complete.
    if (node.IsSuperseded() || !node.HasReported()) continue;
    const auto previous = previous_sizes.find(node.info.node_id);
    is_lowered |= previous != previous_sizes.end() && node.info.memory_bytes < previous->second;
    is_lowered |= node.IsReachable() && node.last_report.memory.is_overcommitted;
    memory_sizes_[node.info.node_id] = node.info.memory_bytes;
  }
  return is_lowered;
}

void CapacityTracker::UpdateShrinkState(const std::vector<GroupDriver>& drivers,
                                        const SlotPlan& plan, TimePoint now) {
  const std::vector<IncarnationId> previous_nodes = std::exchange(removed_nodes_, {});
  bool is_shrinking = DetectLoweredMemory();
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (!IsRemoved(node)) continue;
    removed_nodes_.push_back(node.GetIncarnation());
    // A new term learns again of the removals that are complete, whose nodes are in no group.
    const NodeLoad& load = loads_[node.GetIncarnation()];
    is_shrinking |=
        load.slot_count > 0 ||
        (load.is_chunk_source && !absl::c_linear_search(previous_nodes, node.GetIncarnation()));
  }
  const auto is_moving_chunks = [&](const GroupDriver& driver) {
    const GroupConfiguration& configuration = driver.GetConfiguration();
    return configuration.next || !plan[configuration.group].empty() ||
           absl::c_any_of(configuration.chunk_sources, [&](const Member& source) {
             return registry_.GetNode(source.incarnation).IsReachable();
           });
  };
  if (is_shrinking) {
    shrink_end_time_ = now + kShrinkDuration;
  } else if (has_shrunk_ && absl::c_none_of(drivers, is_moving_chunks)) {
    shrink_end_time_ = std::min(shrink_end_time_, now + kAssignmentTimeout);
  }
  has_shrunk_ = now < shrink_end_time_;
}

void CapacityTracker::UpdateState(const std::vector<GroupDriver>& drivers, const SlotPlan& plan,
                                  TimePoint now) {
  loads_.clear();
  size_t total_slot_count = 0;
  for (const GroupDriver& driver : drivers) {
    const GroupConfiguration& configuration = driver.GetConfiguration();
    const bool awaits_source =
        absl::c_any_of(configuration.chunk_sources, [&](const Member& source) {
          const RegisteredNode& node = registry_.GetNode(source.incarnation);
          return node.IsReachable() && (node.IsSuspended() || node.health.is_unstable ||
                                        node.health.reachable_time < kReportTimeout);
        });
    for (const Member& voter : GetVoters(configuration)) {
      NodeLoad& load = loads_[voter.incarnation];
      ++load.slot_count;
      load.final_slot_count +=
          !configuration.next || FindSlot(*configuration.next, voter.incarnation) != nullptr;
      load.awaits_source |= awaits_source;
    }
    for (const Member& source : configuration.chunk_sources) {
      loads_[source.incarnation].is_chunk_source = true;
    }
    for (const SlotChange& change : plan[configuration.group]) {
      if (change.added) ++loads_[change.added->incarnation].final_slot_count;
      if (change.removed) --loads_[change.removed->incarnation].final_slot_count;
    }
    total_slot_count += driver.GetTargetMembers().slots.size();
  }

  UpdateShrinkState(drivers, plan, now);
  may_capacity_return_ = false;
  quarantined_nodes_.clear();
  double total_bytes = 0;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (node.IsSuspended()) quarantined_nodes_.push_back(node.GetIncarnation());
    if (!IsRemoved(node) && !node.is_proven_dead && !node.IsSuperseded()) {
      total_bytes += static_cast<double>(node.info.memory_bytes);
      may_capacity_return_ |= !node.IsReachable() || !node.HasReported() || node.IsStopping() ||
                              node.IsSuspended() || node.health.is_unstable;
    }
  }
  for (const RegisteredNode& node : registry_.GetNodes()) {
    NodeLoad& load = loads_[node.GetIncarnation()];
    load.memory_bytes = node.info.memory_bytes;
    load.slot_share = static_cast<double>(total_slot_count) *
                      static_cast<double>(load.memory_bytes) / std::max(total_bytes, 1.0);
  }
}

CapacityState CapacityTracker::GetState(const NodeInfo& node) const {
  CapacityState state{.removed_nodes = removed_nodes_,
                      .has_shrunk = has_shrunk_,
                      .quarantined_nodes = quarantined_nodes_};
  if (const auto entry = loads_.find(node.member.incarnation); entry != loads_.end()) {
    const NodeLoad& load = entry->second;
    state.are_slots_permanent =
        load.memory_bytes == node.memory_bytes && !load.awaits_source &&
        load.final_slot_count >= load.slot_count &&
        (!may_capacity_return_ || load.slot_count <= std::ceil(load.slot_share));
  }
  return state;
}

bool CapacityTracker::IsBelowShare(IncarnationId incarnation) const {
  const auto entry = loads_.find(incarnation);
  return entry != loads_.end() && entry->second.slot_count < entry->second.slot_share;
}

}  // namespace stripecache
