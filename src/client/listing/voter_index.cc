#include "client/listing/voter_index.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "placement/key_placement.h"
#include "protocol/listing_messages.h"

namespace stripecache {

std::shared_ptr<const VoterIndex> VoterIndex::GetLatest(ClientState& state) {
  const uint32_t group_count = state.view.GetParameters()->group_count;
  bool is_current = state.voter_index && state.voter_index->groups.size() == group_count;
  for (GroupIndex group = 0; is_current && group < group_count; ++group)
    is_current =
        state.voter_index->groups[group].configuration == state.view.GetConfiguration(group);
  if (is_current) return state.voter_index;

  auto index = std::make_shared<VoterIndex>();
  index->groups.resize(group_count);
  absl::flat_hash_map<std::pair<IncarnationId, Address>, uint32_t> node_indexes;
  for (GroupIndex group_index = 0; group_index < group_count; ++group_index) {
    Group& group = index->groups[group_index];
    group.configuration = state.view.GetConfiguration(group_index);
    group.epoch_hash = HashEpoch(group_index, group.configuration->epoch);
    group.quorum_size = group.configuration->current.quorum_size;
    group.is_joint = group.configuration->next.has_value();
    for (const Member& member : GetVoters(*group.configuration)) {
      const auto [entry, is_new] =
          node_indexes.try_emplace({member.incarnation, member.address}, index->nodes.size());
      if (is_new) index->nodes.push_back({member});
      index->nodes[entry->second].seats.push_back(
          {static_cast<uint16_t>(group_index), static_cast<uint8_t>(group.node_indexes.size())});
      group.node_indexes.push_back(entry->second);
    }
  }
  return state.voter_index = std::move(index);
}

bool VoterIndex::HasJointQuorum(const Group& group, VoterMask voters) const {
  return stripecache::HasQuorum(*group.configuration, [&](IncarnationId incarnation) {
    for (VoterMask rest = voters; rest != 0; rest &= rest - 1) {
      if (nodes[group.node_indexes[std::countr_zero(rest)]].member.incarnation == incarnation)
        return true;
    }
    return false;
  });
}

std::vector<VoterMask> VoterIndex::ChooseQuorums(GroupIndex first_group, GroupIndex end_group,
                                                 std::span<const uint32_t> node_order,
                                                 size_t suspected_count, uint64_t random) const {
  std::vector<VoterMask> quorums(groups.size());
  for (GroupIndex group = first_group; group < end_group; ++group)
    quorums[group] = groups[group].GetAllVoters();
  const auto is_dispensable = [&](Seat seat) {
    const VoterMask voters = quorums[seat.group];
    return voters == 0 || HasQuorum(seat.group, voters & ~seat.GetBit());
  };
  for (size_t rank = node_order.size(); rank-- > 0;) {
    const std::vector<Seat>& seats = nodes[node_order[rank]].seats;
    const bool is_suspected = rank + suspected_count >= node_order.size();
    if (!is_suspected && !std::ranges::all_of(seats, is_dispensable)) continue;
    for (const Seat seat : seats) {
      if (is_dispensable(seat)) quorums[seat.group] &= ~seat.GetBit();
    }
  }
  for (GroupIndex group = first_group; group < end_group; ++group) {
    const size_t voter_count = groups[group].node_indexes.size();
    size_t position = (random + group) % voter_count;
    for (size_t step = 0;
         step < voter_count && std::popcount(quorums[group]) > groups[group].quorum_size; ++step) {
      const Seat seat{static_cast<uint16_t>(group), static_cast<uint8_t>(position)};
      if (is_dispensable(seat)) quorums[group] &= ~seat.GetBit();
      if (++position == voter_count) position = 0;
    }
  }
  return quorums;
}

}  // namespace stripecache
