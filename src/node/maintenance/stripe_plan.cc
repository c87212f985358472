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
    const auto [state, index] = holdings[position];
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
  const auto assign_if_free = [&](size_t position, int index) {
    if (!can_decode && !plan.reachable_indexes[index]) return false;
    const Holding holding = get_holding(position);
    const bool is_free =
        holding.state == HolderState::kVoter && holding.index == kNoChunk && !is_assigned[position];
    if (is_free) {
      is_assigned.set(position);
      plan.restores.push_back({position, index});
    }
    return is_free;
  };
  // The indexes that no voter has choose first: their own positions, then any, spares first.
  const int chunk_count = stripe.GetChunkCount();
  absl::InlinedVector<int, 4> displaced_indexes;
  for (int index = 0; index < chunk_count; ++index) {
    if (!plan.indexes_on_voters[index] && !assign_if_free(index, index) &&
        get_holding(index).state != HolderState::kUnavailable) {
      displaced_indexes.push_back(index);
    }
  }
  for (const int index : displaced_indexes) {
    for (size_t offset = 0; offset < kMaxSlotCount; ++offset) {
      if (assign_if_free((chunk_count + offset) % kMaxSlotCount, index)) break;
    }
  }
  // A move between voters could take a chunk of a degraded stripe to a member that has just failed.
  if (static_cast<int>(plan.reachable_indexes.count()) < chunk_count) return plan;
  for (int index = 0; index < chunk_count; ++index) assign_if_free(index, index);
  return plan;
}

}  // namespace stripecache
