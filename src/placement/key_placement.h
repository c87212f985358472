// Maps a key to its group and its members, and a value size to its stripe width.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <string_view>

#include "placement/cluster_map.h"

namespace stripecache {

using MemberList = absl::InlinedVector<Member, kMaxSlotCount + 2>;

GroupIndex GetGroupIndex(std::string_view key, uint32_t group_count);

// Returns the members in the order of the key's permutation. Chunk i belongs at position i, and
// positions from k+m on are spares. With zones, the members beyond a zone's chunk_limit come last.
MemberList GetPermutedMembers(std::string_view key, const MemberSet& members);

// All that a member's positions in the permutations depend on.
struct SlotNumber {
  uint8_t index = 0;
  uint8_t slot_count = 0;
  ZoneLayout zones;

  bool operator==(const SlotNumber&) const = default;
};

std::optional<SlotNumber> FindSlotNumber(const MemberSet& members, const Member& member);
// Returns the index of the slot's member in GetPermutedMembers.
size_t GetPermutedPosition(std::string_view key, SlotNumber slot);

// Returns the members of `current`, then those that are only in `next`.
MemberList GetVoters(const GroupConfiguration& configuration);

// Returns whether the members that satisfy `is_counted` are a quorum of `current` and of `next`.
bool HasQuorum(const GroupConfiguration& configuration,
               absl::FunctionRef<bool(IncarnationId)> is_counted);

// Returns k for a value of `size_bytes` in a group of `slot_count` members.
int ChooseDataChunkCount(uint64_t size_bytes, const ClusterParameters& parameters,
                         size_t slot_count);

}  // namespace stripecache
