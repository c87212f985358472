// Decides, from what each node holds of one stripe, which chunks to restore and which to free.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <span>

#include "placement/zone_layout.h"
#include "protocol/record.h"

namespace stripecache {

inline constexpr int kNoChunk = -1;

enum class HolderState : uint8_t {
  kVoter,        // A member that answered in the current epoch. Only these receive work.
  kUnavailable,  // A member that is expected to answer again.
  kGone,         // A chunk source, or a member that has been silent for long.
};

struct Holding {
  HolderState state = HolderState::kVoter;
  int index = kNoChunk;    // The chunk that the node reported.
  bool has_room = true;    // Whether a chunk of the stripe fits into its free memory.
  bool may_evict = false;  // Whether it would evict for a chunk that no reachable node has.
  ZoneIndex zone = 0;      // kMaxSlotCount for a chunk source in none of the members' zones.
};

struct StripePlan {
  struct Restore {
    size_t position = 0;
    int index = 0;
  };

  std::bitset<kMaxChunkCount> reachable_indexes;
  std::bitset<kMaxChunkCount> indexes_on_voters;
  // At distinct positions that hold no chunk, first those with room. Only copies if fewer than k
  // indexes are reachable.
  absl::InlinedVector<Restore, 4> restores;
  absl::InlinedVector<size_t, 4> duplicate_positions;
  std::array<uint8_t, kMaxChunkCount> surviving_positions{};  // For each of indexes_on_voters.
  // With zones: the stripe is readable, but without its duplicates it needs one of the zones.
  bool depends_on_zone = false;
};

// `holdings` has the members in the order of the key's permutation, then the chunk sources.
// Requires: each index is below stripe.GetChunkCount(). `zone_chunk_limit` is that of the
// group's ZoneLayout.
StripePlan PlanStripe(const Stripe& stripe, std::span<const Holding> holdings,
                      size_t zone_chunk_limit = 0);

}  // namespace stripecache
