#include "node/maintenance/stripe_plan.h"

#include "placement/cluster_map.h"

namespace stripecache {

StripePlan PlanStripe(const Stripe& stripe, std::span<const Holding> holdings) {
  const auto get_holding = [&](size_t position) {
    return position < holdings.size() ? holdings[position] : Holding{HolderState::kGone};
  };

  // Of several copies, the one at the chunk's own position stays, or else the earliest. The order
  // is fixed within an epoch, so two coordinators never free each other's surviving copy.
  StripePlan plan;
  for (size_t position = 0; position < holdings.size(); ++position) {
    const auto [state, index, has_room, may_evict] = holdings[position];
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
  }

  // The chunks of an unreadable stripe still move, since its other holders may return.
  const bool can_decode = plan.reachable_indexes.count() >= stripe.data_chunk_count;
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
      plan.restores.push_back({position, index});
    }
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
        for (size_t offset = 0; offset < kMaxSlotCount && !placed_indexes[index]; ++offset) {
          assign_if_free((chunk_count + offset) % kMaxSlotCount, index, requires_room);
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
  for (int index = 0; index < chunk_count; ++index)
    assign_if_free(index, index, /*requires_room=*/true);
  return plan;
}

}  // namespace stripecache
