#include "placement/key_placement.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"

namespace stripecache {
namespace {

// A Fisher-Yates shuffle driven by the mixed-radix digits of the hash; 16! is below 2^45.
void ShufflePositions(std::string_view key, size_t count, const auto& swap_positions) {
  for (uint64_t digits = XXH3_128bits(key.data(), key.size()).high64; count > 1; --count) {
    swap_positions(count - 1, digits % count);
    digits /= count;
  }
}

}  // namespace

GroupIndex GetGroupIndex(std::string_view key, uint32_t group_count) {
  return XXH3_128bits(key.data(), key.size()).low64 % group_count;
}

MemberList GetPermutedMembers(std::string_view key, const MemberSet& members) {
  MemberList permuted;
  for (const Slot& slot : members.slots) permuted.push_back(slot.member);
  ShufflePositions(key, permuted.size(),
                   [&](size_t left, size_t right) { std::swap(permuted[left], permuted[right]); });
  return permuted;
}

std::optional<SlotNumber> FindSlotNumber(const MemberSet& members, const Member& member) {
  const auto slot = std::ranges::find(members.slots, member, &Slot::member);
  if (slot == members.slots.end()) return {};
  return SlotNumber{static_cast<uint8_t>(slot - members.slots.begin()),
                    static_cast<uint8_t>(members.slots.size())};
}

size_t GetPermutedPosition(std::string_view key, SlotNumber slot) {
  size_t position = slot.index;
  ShufflePositions(key, slot.slot_count, [&](size_t left, size_t right) {
    position = position == left ? right : position == right ? left : position;
  });
  return position;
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
