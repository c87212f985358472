#include "placement/rack_limit.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace stripecache {
namespace {

constexpr double kRoundingTolerance = 1e-9;

// Returns the slots per group and byte of the fullest node, without a rack limit. A node has at
// most one slot of a group, so the largest nodes may leave a part of their share to the others.
double ComputeBalancedLoad(std::vector<double> memory_sizes, size_t slot_count) {
  std::ranges::sort(memory_sizes, std::greater());
  double remaining_bytes = std::reduce(memory_sizes.begin(), memory_sizes.end());
  double load = 0;
  for (size_t index = 0; index < slot_count; ++index) {
    load = std::max(load, static_cast<double>(slot_count - index) / remaining_bytes);
    remaining_bytes -= memory_sizes[index];
  }
  return load;
}

}  // namespace

size_t ChooseRackSlotLimit(const PlannerInput& input) {
  std::vector<double> memory_sizes;
  for (const PlannerNode& node : input.nodes) {
    if (node.IsEligible()) memory_sizes.push_back(static_cast<double>(node.memory_bytes));
  }
  const size_t slot_count = std::min(input.slot_count, memory_sizes.size());
  const double max_load =
      kMaxRackLoadFactor * ComputeBalancedLoad(std::move(memory_sizes), slot_count);

  // The mean number of slots per group that each rack has room for.
  std::map<std::string_view, double> rack_capacities;
  for (const PlannerNode& node : input.nodes) {
    if (!node.IsEligible()) continue;
    rack_capacities[node.rack] += std::min(1.0, max_load * static_cast<double>(node.memory_bytes));
  }
  size_t limit = input.rack_slot_limit;
  for (; limit < slot_count; ++limit) {
    double capacity = kRoundingTolerance;
    for (const auto& [rack, rack_capacity] : rack_capacities) {
      capacity += std::min(rack_capacity, static_cast<double>(limit));
    }
    if (capacity >= static_cast<double>(slot_count)) break;
  }
  return limit;
}

std::vector<size_t> ChooseRackSlotLimits(const PlannerInput& input) {
  const size_t cluster_limit = ChooseRackSlotLimit(input);
  std::vector<size_t> limits(input.nodes.size(), cluster_limit);
  if (input.zone_policy.slot_limit <= cluster_limit) return limits;
  std::map<std::string_view, std::vector<size_t>> indexes_by_zone;
  for (size_t index = 0; index < input.nodes.size(); ++index)
    indexes_by_zone[input.nodes[index].zone].push_back(index);
  for (const auto& [zone, indexes] : indexes_by_zone) {
    PlannerInput zone_input{.slot_count = input.zone_policy.slot_limit,
                            .rack_slot_limit = cluster_limit};
    for (const size_t index : indexes) zone_input.nodes.push_back(input.nodes[index]);
    const size_t zone_limit = ChooseRackSlotLimit(zone_input);
    for (const size_t index : indexes) limits[index] = zone_limit;
  }
  return limits;
}

}  // namespace stripecache
