#include "node/maintenance/stripe_plan.h"

#include "placement/cluster_map.h"

namespace stripecache {
namespace {

using IndexMask = std::bitset<kMaxChunkCount>;

bool DependsOnZone(const Stripe& stripe, std::span<const Holding> holdings) {
  std::bitset<kMaxSlotCount + 1> checked_zones;
  for (const Holding& lost : holdings) {
    if (lost.index == kNoChunk || checked_zones[lost.zone]) continue;
    checked_zones.set(lost.zone);
    IndexMask remaining_indexes;
    for (const Holding& holding : holdings) {
      if (holding.index != kNoChunk && holding.zone != lost.zone)
        remaining_indexes.set(holding.index);
    }
    if (remaining_indexes.count() < stripe.data_chunk_count) return true;
  }
  return false;
}

// Of an index that a voter has, only the surviving copy remains.
bool DependsOnZoneWithoutDuplicates(const Stripe& stripe, std::span<const Holding> holdings,
                                    const StripePlan& plan) {
  absl::InlinedVector<Holding, kMaxSlotCount + 2> surviving_holdings;
  for (size_t position = 0; position < holdings.size(); ++position) {
    const int index = holdings[position].index;
    if (index == kNoChunk) continue;
    if (!plan.indexes_on_voters[index] || plan.surviving_positions[index] == position)
      surviving_holdings.push_back(holdings[position]);
  }
  return DependsOnZone(stripe, surviving_holdings);
}

}  // namespace

StripePlan PlanStripe(const Stripe& stripe, std::span<const Holding> holdings,
                      size_t zone_chunk_limit) {
  const auto get_holding = [&](size_t position) {
    return position < holdings.size() ? holdings[position] : Holding{HolderState::kGone};
  };

  // Of several copies, the one at the chunk's own position stays, or else the earliest. The order
  // is fixed within an epoch, so two coordinators never free each other's surviving copy.
  StripePlan plan;
  std::array<IndexMask, kMaxSlotCount + 1> zone_indexes{};  // On voters, and planned for them.
  for (size_t position = 0; position < holdings.size(); ++position) {
    const auto [state, index, has_room, may_evict, zone] = holdings[position];
    if (index == kNoChunk) continue;
    plan.reachable_indexes.set(index);
    if (state != HolderState::kVoter) continue;
    const Holding preferred = get_holding(index);
    const bool is_in_position = preferred.state == HolderState::kVoter && preferred.index == index;
    if (is_in_position ? position != static_cast<size_t>(index)
                       : plan.indexes_on_voters.test(index)) {
      plan.duplicate_positions.push_back(position);
    } else {
      plan.surviving_positions[index] = position;
    }
    plan.indexes_on_voters.set(index);
    zone_indexes[zone].set(index);
  }

  // The chunks of an unreadable stripe still move, since its other holders may return.
  const bool can_decode = plan.reachable_indexes.count() >= stripe.data_chunk_count;
  plan.depends_on_zone =
      zone_chunk_limit > 0 && can_decode && DependsOnZoneWithoutDuplicates(stripe, holdings, plan);
  std::bitset<kMaxSlotCount> is_assigned;
  std::bitset<kMaxChunkCount> placed_indexes = plan.indexes_on_voters;
  const auto assign_if_free = [&](size_t position, int index, bool requires_room) {
    if (!can_decode && !plan.reachable_indexes[index]) return;
    const Holding holding = get_holding(position);
    const bool has_room = holding.has_room || (holding.may_evict && !plan.reachable_indexes[index]);
    if (holding.state == HolderState::kVoter && holding.index == kNoChunk &&
        !is_assigned[position] && (has_room || !requires_room)) {
      is_assigned.set(position);
      placed_indexes.set(index);
      zone_indexes[holding.zone].set(index);
      plan.restores.push_back({position, index});
    }
  };
  const auto keeps_zone_limit = [&](size_t position, int index) {
    return zone_chunk_limit == 0 ||
           IndexMask(zone_indexes[get_holding(position).zone]).set(index).count() <=
               zone_chunk_limit;
  };
  // While a zone is down, the other zones would have to evict for all of its chunks. They take only
  // what gives the stripe one spare chunk.
  const auto is_left_to_zone = [&](int index) {
    const Holding owner = get_holding(index);
    return zone_chunk_limit > 0 && owner.state == HolderState::kGone &&
           !plan.reachable_indexes[index] &&
           (placed_indexes | plan.reachable_indexes).count() > stripe.data_chunk_count &&
           std::ranges::count_if(holdings, [&](const Holding& holding) {
             return holding.zone == owner.zone && holding.state == HolderState::kGone;
           }) >= static_cast<int>(zone_chunk_limit);
  };
  // The indexes that no voter has choose first: their own positions, then any, spares first. A
  // member without room is the last resort, and decides itself whether it may evict.
  const int chunk_count = stripe.GetChunkCount();
  const auto place_indexes = [&] {
    for (const bool requires_room : {true, false}) {
      for (int index = 0; index < chunk_count; ++index) {
        if (!placed_indexes[index]) assign_if_free(index, index, requires_room);
      }
      for (int index = 0; index < chunk_count; ++index) {
        if (get_holding(index).state == HolderState::kUnavailable) continue;
        for (const bool requires_zone_room : {true, false}) {
          if (placed_indexes[index] || (!requires_zone_room && is_left_to_zone(index))) break;
          for (size_t offset = 0; offset < kMaxSlotCount && !placed_indexes[index]; ++offset) {
            const size_t position = (chunk_count + offset) % kMaxSlotCount;
            if (!requires_zone_room || keeps_zone_limit(position, index))
              assign_if_free(position, index, requires_room);
          }
        }
      }
    }
  };
  // With fewer members than chunks, the copies from sources would leave none for a missing index.
  const auto gone_count = std::ranges::count(holdings, HolderState::kGone, &Holding::state);
  if (std::ssize(holdings) - gone_count < chunk_count) {
    const auto source_indexes = plan.reachable_indexes & ~plan.indexes_on_voters;
    placed_indexes |= source_indexes;
    place_indexes();
    // The copies wait, because the decoding may fail here, or this member may leave the group.
    const auto has_memory = [&](const StripePlan::Restore& restore) {
      return holdings[restore.position].has_room || holdings[restore.position].may_evict;
    };
    if (std::ranges::any_of(plan.restores, has_memory)) return plan;
    placed_indexes &= ~source_indexes;
  }
  place_indexes();
  // A move between voters could take a chunk of a degraded stripe to a member that has just failed.
  if (static_cast<int>(plan.reachable_indexes.count()) < chunk_count) return plan;
  // Once all positions are filled the zones keep their limit, but no move may exceed it earlier.
  for (int index = 0; index < chunk_count; ++index) {
    if (plan.depends_on_zone || keeps_zone_limit(index, index))
      assign_if_free(index, index, /*requires_room=*/true);
  }
  // Duplicates without which the stripe would depend on a zone stay until its moves have ended.
  if (plan.depends_on_zone && !plan.restores.empty() && !DependsOnZone(stripe, holdings))
    plan.duplicate_positions.clear();
  return plan;
}

}  // namespace stripecache
