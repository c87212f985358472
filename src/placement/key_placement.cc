#include "placement/key_placement.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "common/bytes.h"

namespace stripecache {
namespace {

using SlotOrder = std::array<uint8_t, kMaxSlotCount>;

// Returns the slot index at each position. The slots beyond a zone's chunk_limit come last, so a
// stripe whose chunks are all in position keeps that limit.
SlotOrder PermuteSlots(std::string_view key, size_t slot_count, const ZoneLayout& zones) {
  SlotOrder order{};
  std::iota(order.begin(), order.end(), 0);
  // A Fisher-Yates shuffle driven by the mixed-radix digits of the hash; 16! is below 2^45.
  uint64_t digits = XXH3_128bits(key.data(), key.size()).high64;
  for (size_t count = slot_count; count > 1; --count) {
    std::swap(order[count - 1], order[digits % count]);
    digits /= count;
  }
  if (!zones.IsEnabled()) return order;
  std::array<uint8_t, kMaxSlotCount> zone_slot_counts{};
  SlotOrder deferred{};
  size_t deferred_count = 0;
  for (size_t position = 0; position < slot_count; ++position) {
    const uint8_t slot = order[position];
    if (zone_slot_counts[zones.GetZone(slot)]++ < zones.chunk_limit) {
      order[position - deferred_count] = slot;
    } else {
      deferred[deferred_count++] = slot;
    }
  }
  std::copy_n(deferred.begin(), deferred_count, order.begin() + (slot_count - deferred_count));
  return order;
}

}  // namespace

GroupIndex GetGroupIndex(std::string_view key, uint32_t group_count) {
  return XXH3_128bits(key.data(), key.size()).low64 % group_count;
}

MemberList GetPermutedMembers(std::string_view key, const MemberSet& members) {
  const SlotOrder order = PermuteSlots(key, members.slots.size(), members.zones);
  MemberList permuted;
  for (size_t position = 0; position < members.slots.size(); ++position)
    permuted.push_back(members.slots[order[position]].member);
  return permuted;
}

std::optional<SlotNumber> FindSlotNumber(const MemberSet& members, const Member& member) {
  const auto slot = std::ranges::find(members.slots, member, &Slot::member);
  if (slot == members.slots.end()) return {};
  return SlotNumber{static_cast<uint8_t>(slot - members.slots.begin()),
                    static_cast<uint8_t>(members.slots.size()), members.zones};
}

size_t GetPermutedPosition(std::string_view key, SlotNumber slot) {
  const SlotOrder order = PermuteSlots(key, slot.slot_count, slot.zones);
  return std::ranges::find(order, slot.index) - order.begin();
}

MemberList GetVoters(const GroupConfiguration& configuration) {
  MemberList voters;
  for (const Slot& slot : configuration.current.slots) voters.push_back(slot.member);
  if (configuration.next) {
    for (const Slot& slot : configuration.next->slots) {
      if (std::find(voters.begin(), voters.end(), slot.member) == voters.end()) {
        voters.push_back(slot.member);
      }
    }
  }
  return voters;
}

bool HasQuorum(const GroupConfiguration& configuration,
               absl::FunctionRef<bool(IncarnationId)> is_counted) {
  const auto has_quorum_of = [&](const MemberSet& members) {
    return std::count_if(members.slots.begin(), members.slots.end(), [&](const Slot& slot) {
             return is_counted(slot.member.incarnation);
           }) >= members.quorum_size;
  };
  return has_quorum_of(configuration.current) &&
         (!configuration.next || has_quorum_of(*configuration.next));
}

int ChooseDataChunkCount(uint64_t size_bytes, const ClusterParameters& parameters,
                         size_t slot_count) {
  constexpr uint64_t kMinChunkBytes = 512 * kKiB;
  const auto preferred = static_cast<int>(
      std::clamp<uint64_t>(size_bytes * parameters.scale_divisor / kMinChunkBytes, 4, 10));
  return std::min(preferred, static_cast<int>(slot_count) - parameters.parity_chunk_count);
}

}  // namespace stripecache
