// The groups in which each node votes, and the choice of the nodes that a listing asks.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "client/runtime/client_context.h"

namespace stripecache {

// Bit i stands for element i of a group's GetVoters.
using VoterMask = uint32_t;

// An immutable inverse of the cluster map.
class VoterIndex {
 public:
  struct Seat {
    uint16_t group = 0;
    uint8_t position = 0;  // In GetVoters.

    VoterMask GetBit() const { return VoterMask{1} << position; }
  };

  struct Node {
    Member member;
    std::vector<Seat> seats;
  };

  struct Group {
    ConfigurationPointer configuration;
    uint64_t epoch_hash = 0;
    uint8_t quorum_size = 0;
    bool is_joint = false;
    absl::InlinedVector<uint32_t, kMaxSlotCount> node_indexes;  // Of the voters.

    VoterMask GetAllVoters() const { return (uint64_t{1} << node_indexes.size()) - 1; }
  };

  // Returns the index of the present map, which `state` caches. Requires a map.
  static std::shared_ptr<const VoterIndex> GetLatest(ClientState& state);

  bool HasQuorum(GroupIndex group_index, VoterMask voters) const {
    const Group& group = groups[group_index];
    return std::popcount(voters) >= group.quorum_size &&
           (!group.is_joint || HasJointQuorum(group, voters));
  }
  // Returns a minimal quorum for each group from `first_group` to `end_group` - 1, and 0 for the
  // others. The quorums use few nodes, and prefer those early in `node_order`. They avoid the last
  // `suspected_count` of it where they can.
  std::vector<VoterMask> ChooseQuorums(GroupIndex first_group, GroupIndex end_group,
                                       std::span<const uint32_t> node_order, size_t suspected_count,
                                       uint64_t random) const;

  std::vector<Node> nodes;
  std::vector<Group> groups;

 private:
  bool HasJointQuorum(const Group& group, VoterMask voters) const;
};

}  // namespace stripecache
