#include "admin/failure_tolerance.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/text.h"
#include "placement/configuration.h"
#include "placement/key_placement.h"
#include "placement/zone_limits.h"

namespace stripecache {
namespace {

// A member or chunk source that answered.
struct Holder {
  const NodeInfo* node = nullptr;
  bool is_voter = false;
};

// What the failure of one node, rack or zone takes from a group.
struct DomainLoad {
  int holder_count = 0;
  int voter_count = 0;
  std::string_view zone;  // Empty unless all holders are in this zone.
};

struct GroupMargin {
  int chunk_count = 0;
  int voter_count = 0;
};

std::vector<DomainLoad> SumDomains(std::span<const Holder> holders, std::string NodeInfo::*domain) {
  std::vector<std::string_view> names;
  std::vector<DomainLoad> loads;
  for (const auto& [node, is_voter] : holders) {
    const size_t index = std::ranges::find(names, node->*domain) - names.begin();
    if (index == names.size()) {
      names.emplace_back(node->*domain);
      loads.push_back({.zone = node->zone});
    }
    ++loads[index].holder_count;
    loads[index].voter_count += is_voter;
    if (loads[index].zone != node->zone) loads[index].zone = {};
  }
  return loads;
}

// Assumes that every holder has a chunk of every stripe.
int CountSurvivedDomains(std::vector<DomainLoad> loads, const GroupMargin& margin) {
  const auto count_within = [&](int DomainLoad::*field, int limit) {
    std::ranges::sort(loads, std::greater(), field);
    int count = 0;
    while (count < std::ssize(loads) && (limit -= loads[count].*field) >= 0) ++count;
    return count;
  };
  return std::min(count_within(&DomainLoad::holder_count, margin.chunk_count),
                  count_within(&DomainLoad::voter_count, margin.voter_count));
}

// The survey relies on the layout, which is outdated for a moment after a node changes its zone.
bool IsLayoutCurrent(const MemberSet& members, std::span<const Holder> holders) {
  absl::flat_hash_map<std::string_view, ZoneIndex> indexes;
  return std::ranges::all_of(holders, [&](const Holder& holder) {
    const std::optional<SlotNumber> slot = FindSlotNumber(members, holder.node->member);
    if (!slot) return true;
    const ZoneIndex zone = members.zones.GetZone(slot->index);
    return indexes.try_emplace(holder.node->zone, zone).first->second == zone;
  });
}

SurvivedFailures EvaluateGroup(const GroupConfiguration& group, std::span<const Holder> holders,
                               const GroupMargin& margin, bool do_stripes_survive_zone) {
  const std::vector<DomainLoad> racks = SumDomains(holders, &NodeInfo::rack);
  const std::vector<DomainLoad> zones = SumDomains(holders, &NodeInfo::zone);
  SurvivedFailures survived{std::max(0, std::min(margin.chunk_count, margin.voter_count)),
                            CountSurvivedDomains(racks, margin)};
  if (std::ranges::any_of(zones, &std::string_view::empty, &DomainLoad::zone)) return survived;
  survived.zone_count = CountSurvivedDomains(zones, margin);
  const auto keeps_quorum = [&](const DomainLoad& load) {
    return load.voter_count <= margin.voter_count;
  };
  if (!do_stripes_survive_zone || !std::ranges::all_of(zones, keeps_quorum) ||
      !IsLayoutCurrent(group.current, holders)) {
    return survived;
  }
  survived.zone_count = std::max(survived.zone_count, 1);
  if (std::ranges::all_of(racks, [&](const DomainLoad& rack) {
        return !rack.zone.empty() || CountSurvivedDomains({rack}, margin) > 0;
      })) {
    survived.rack_count = std::max(survived.rack_count, 1);
  }
  return survived;
}

SurvivedFailures CountSurvivedFailures(const ClusterMap& map, std::span<const ToleranceNode> nodes,
                                       const RedundancySummary& redundancy,
                                       VoterPredicate can_vote) {
  absl::flat_hash_map<IncarnationId, const NodeInfo*> answering_nodes;
  for (const ToleranceNode& node : nodes) {
    if (node.has_answered) answering_nodes[node.info.member.incarnation] = &node.info;
  }
  const int parity_count = map.parameters.parity_chunk_count;
  const int chunk_margin = redundancy.min_redundancy.value_or(parity_count);
  SurvivedFailures survived{parity_count, parity_count, parity_count};
  for (const GroupConfiguration& group : map.groups) {
    const auto is_voter = [&](IncarnationId id) {
      return FindSlot(group, id) != nullptr && can_vote(group, id);
    };
    const auto count_spare_voters = [&](const MemberSet& members) {
      return static_cast<int>(CountMembers(members, is_voter)) - members.quorum_size;
    };
    GroupMargin margin{chunk_margin, count_spare_voters(group.current)};
    if (group.next)
      margin.voter_count = std::min(margin.voter_count, count_spare_voters(*group.next));
    std::vector<Holder> holders;
    for (const Member& holder : GetChunkHolders(group)) {
      if (const auto node = answering_nodes.find(holder.incarnation); node != answering_nodes.end())
        holders.push_back({node->second, is_voter(holder.incarnation)});
    }
    const ZoneLayout& layout = group.current.zones;
    const SurvivedFailures counts =
        EvaluateGroup(group, holders, margin,
                      layout.IsEnabled() && layout.chunk_limit <= parity_count &&
                          chunk_margin >= 0 && redundancy.zone_dependent_object_count == 0);
    survived = {std::min(survived.node_count, counts.node_count),
                std::min(survived.rack_count, counts.rack_count),
                std::min(survived.zone_count, counts.zone_count)};
  }
  return survived;
}

}  // namespace

FailureTolerance ComputeFailureTolerance(const ClusterMap& map,
                                         std::span<const ToleranceNode> nodes,
                                         const RedundancySummary& redundancy,
                                         VoterPredicate can_vote) {
  FailureTolerance tolerance;
  if (redundancy.unsurveyed_group_count == 0)
    tolerance.survived = CountSurvivedFailures(map, nodes, redundancy, can_vote);
  size_t chunk_count = kMaxSlotCount;
  size_t chunk_limit = kMaxSlotCount;
  for (const GroupConfiguration& group : map.groups) {
    const MemberSet& members = group.current;
    chunk_count =
        std::min(chunk_count, ChooseMaxChunkCount(members, MakeSlotMask(members.slots.size())));
    if (!members.zones.IsEnabled()) continue;
    tolerance.are_zones_enabled = true;
    chunk_limit = std::min<size_t>(chunk_limit, members.zones.chunk_limit);
  }
  tolerance.data_chunk_count = std::max(1, ChooseDataChunkCount(kGiB, map.parameters, chunk_count));
  for (const auto& [info, has_answered, has_slots] : nodes) {
    if (!has_slots && info.state > NodeState::kJoining) continue;
    tolerance.zones[info.zone].AddNode(info);
    if (has_answered) tolerance.answering_zones[info.zone].AddNode(info);
  }
  if (chunk_limit < kMaxSlotCount) {
    tolerance.usable_memory_fraction =
        ComputeUsableFraction(tolerance.zones, chunk_limit,
                              tolerance.data_chunk_count + map.parameters.parity_chunk_count);
  }
  if (!tolerance.are_zones_enabled && tolerance.zones.size() == 1 && tolerance.zones.contains(""))
    tolerance.zones.clear();
  return tolerance;
}

std::string DescribeZoneRisk(const FailureTolerance& tolerance, const ClusterParameters& parameters,
                             const RedundancySummary& redundancy) {
  if (tolerance.zones.empty() || (tolerance.survived && tolerance.survived->zone_count > 0))
    return "";
  constexpr std::string_view kRisk = "losing one zone can lose objects";
  if (const auto entry = tolerance.zones.find(""); entry != tolerance.zones.end()) {
    return fmt::format("{}: {} nodes have no zone; restart or reload them with --zone", kRisk,
                       entry->second.node_count);
  }
  if (const auto policy = ChooseZonePolicy(tolerance.zones, parameters); !policy.IsOk()) {
    return fmt::format("{}: {}; spread the nodes evenly over at least 3 zones{}", kRisk,
                       policy.GetStatus().GetMessage(),
                       tolerance.are_zones_enabled ? "" : ", then run `stripecache enable-zones`");
  }
  if (!tolerance.are_zones_enabled) {
    return fmt::format(
        "{}: the cluster was formed without zones; run `stripecache enable-zones`, which raises "
        "the coded size to at most 1.5x and needs clients of release 0.4.0",
        kRisk);
  }
  for (const auto& [name, size] : tolerance.zones) {
    const auto answering = tolerance.answering_zones.find(name);
    if (answering == tolerance.answering_zones.end() ||
        2 * answering->second.memory_bytes < size.memory_bytes) {
      return fmt::format(
          "zone {} is down, so losing another can lose objects; if it will not return, add nodes "
          "or run `stripecache declare-dead --zone {}`",
          QuoteText(name), QuoteShellWord(name));
    }
  }
  if (!tolerance.survived) return "";
  if (redundancy.zone_dependent_object_count == 0)
    return fmt::format("{} until absent nodes are replaced and slots have moved", kRisk);
  const bool is_repairing = redundancy.repair_backlog_bytes + redundancy.move_backlog_bytes > 0;
  return fmt::format("losing one zone can lose {} objects, until {}",
                     redundancy.zone_dependent_object_count,
                     is_repairing ? "their chunks are repaired and moved"
                                  : "they are written again, or full nodes have room to move them");
}

}  // namespace stripecache
