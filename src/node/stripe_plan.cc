#include "node/stripe_plan.h"

namespace stripecache {

StripePlan PlanStripe(const Stripe& stripe, std::span<const Holding> holdings) {
  const auto get_home = [&](int index) {
    const auto position = static_cast<size_t>(index);
    return position < holdings.size() ? holdings[position] : Holding{HolderState::kGone};
  };
  const auto is_empty_voter = [](const Holding& holding) {
    return holding.state == HolderState::kVoter && holding.index == kNoChunk;
  };

  // Of several copies, the one at the chunk's own position stays, or else the earliest. The order
  // is fixed within an epoch, so two coordinators never free each other's surviving copy.
  StripePlan plan;
  for (size_t position = 0; position < holdings.size(); ++position) {
    const auto [state, index] = holdings[position];
    if (index == kNoChunk) continue;
    plan.reachable_indexes.set(index);
    if (state != HolderState::kVoter) continue;
    const Holding home = get_home(index);
    const bool is_at_home = home.state == HolderState::kVoter && home.index == index;
    if (is_at_home ? position != static_cast<size_t>(index) : plan.indexes_on_voters.test(index)) {
      plan.duplicate_positions.push_back(position);
    }
    plan.indexes_on_voters.set(index);
  }
  if (plan.reachable_indexes.count() < stripe.data_chunk_count) {
    plan.duplicate_positions.clear();
    return plan;
  }

  auto spare = static_cast<size_t>(stripe.GetChunkCount());
  for (int index = 0; index < stripe.GetChunkCount(); ++index) {
    const Holding home = get_home(index);
    if (is_empty_voter(home)) {
      plan.restores.push_back({static_cast<size_t>(index), index});
    } else if (!plan.indexes_on_voters[index] && home.state != HolderState::kUnavailable) {
      while (spare < holdings.size() && !is_empty_voter(holdings[spare])) ++spare;
      if (spare < holdings.size()) plan.restores.push_back({spare++, index});
    }
  }
  return plan;
}

}  // namespace stripecache
