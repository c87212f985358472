// Computes which nodes should fill the slots of each group.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "placement/cluster_map.h"
#include "placement/former_slot.h"
#include "placement/slot_size.h"
#include "placement/zone_policy.h"

namespace stripecache {

enum class NodeDisposition : uint8_t { kStaying, kDraining, kFailed };

struct PlannerNode {
  Member member;
  std::string rack;
  uint64_t memory_bytes = 0;  // 0 if unknown: the node keeps its slots and gets no others.
  NodeDisposition disposition = NodeDisposition::kStaying;
  // The slots whose chunks it still has as a chunk source. It gets those before any others.
  std::vector<FormerSlot> former_slots;
  bool is_full = false;  // Of equally loaded nodes, those with free memory get a slot first.
  // It is full of chunks that it cannot evict, so it replaces a failed member only as a last
  // resort.
  bool is_full_chunk_source = false;
  // Its chunks do not fit. It gives one of `slot_sizes` to a node with that many
  // `unassigned_bytes`, if the slot counts stay as proportional as they are.
  bool is_stalled = false;
  std::vector<SlotSize> slot_sizes;
  uint64_t unassigned_bytes = 0;
  uint64_t capacity_bytes = 0;  // The part of memory_bytes that its slots can fill.
  // It has just lowered its memory, so capacity_bytes is inexact, and it evicts what it keeps.
  bool is_overcommitted = false;
  // It cannot complete its state transfers for these, so it leaves them as a failed node does.
  std::vector<GroupIndex> aborted_groups;
  std::string zone;

  bool operator==(const PlannerNode&) const = default;
  bool IsEligible() const { return disposition == NodeDisposition::kStaying && memory_bytes > 0; }
};

struct PlannerInput {
  std::vector<PlannerNode> nodes;  // Includes every member of every group.
  size_t slot_count = 0;           // The intended N.
  // The most slots of a group in one rack. ChooseRackSlotLimit may raise it.
  size_t rack_slot_limit = 0;
  std::vector<uint64_t> slot_bytes;  // By group, or empty. Ignored unless HasLargeSlot.
  // Groups grow beyond slot_count up to this size, but keep no leaving member to stay at it.
  size_t growth_slot_count = 0;
  ZonePolicy zone_policy;
  // The expected memory of each zone that is down. Only nodes of that zone replace its members, and
  // only up to their share of that memory.
  std::map<std::string, uint64_t> down_zone_bytes;

  bool operator==(const PlannerInput&) const = default;
  // Also sets the slot counts, if `policy` has a slot limit.
  void SetZonePolicy(const ZonePolicy& policy);
  // Whether one slot fills so much of a node that slot counts are no measure of its memory use.
  bool HasLargeSlot() const;
};

// In order of urgency. kReturn is a rebalancing whose receiver has chunks of the group.
enum class ChangeReason : uint8_t { kFailure, kGrowth, kReturn, kDrain, kRebalance };

// A replacement, or with one of the members absent, a change of N.
struct SlotChange {
  ChangeReason reason = ChangeReason::kFailure;
  std::optional<Member> removed;
  std::optional<Member> added;
};

// For each group, its changes in order of urgency.
using SlotPlan = std::vector<std::vector<SlotChange>>;

// Returns the changes that take failed and draining nodes out of `groups`, give each group
// slot_count members as far as nodes exist, restore the zone and rack limits, and make the nodes'
// slot counts proportional to their memory, except where a large slot would overload a node. A plan
// changes a slot at most once, so a second plan may improve the balance by a few moves. `seed`
// breaks ties. `scanned_slot_count` receives the number of slots that the search for rebalancing
// moves visited.
SlotPlan PlanSlotChanges(const PlannerInput& input, const std::vector<std::vector<Member>>& groups,
                         uint64_t seed, size_t* scanned_slot_count = nullptr);

// A replacement inherits the position of the removed member, which must be in `members`.
void ApplySlotChange(const SlotChange& change, std::vector<Member>& members);

// Returns the members of each group of a new cluster.
std::vector<std::vector<Member>> PlanNewGroups(const PlannerInput& input, size_t group_count,
                                               uint64_t seed);

}  // namespace stripecache
