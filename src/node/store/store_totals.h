// Counts over all groups of a node, which each GroupStore keeps current.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "node/store/directory_filter.h"
#include "protocol/record.h"
#include "storage/memory_pool.h"

namespace stripecache {

// Chunk sizes fall into classes, so that a scan for large chunks can skip ranges of small ones.
inline constexpr std::array<uint64_t, 5> kSizeClassLimits = {2 * kKiB, 16 * kKiB,
                                                             kMinLargeChunkBytes, kMiB, 8 * kMiB};
inline constexpr size_t kSizeClassCount = kSizeClassLimits.size() + 1;

constexpr size_t GetSizeClass(uint64_t chunk_bytes) {
  return std::ranges::upper_bound(kSizeClassLimits, chunk_bytes) - kSizeClassLimits.begin();
}

// What a holder spends on an object besides its chunk, and on the records of the other members.
inline constexpr uint64_t kObjectOverheadBytes = 176;

inline uint64_t GetHolderBytes(const Stripe& stripe) {
  return stripe.GetChunkSize() + kObjectOverheadBytes;
}

// Of all holders together.
inline double GetCodedBytes(const Stripe& stripe) {
  return static_cast<double>(GetHolderBytes(stripe) * stripe.GetChunkCount());
}

template <typename Count>
void AdjustCount(Count& count, uint64_t amount, bool is_added) {
  count = static_cast<Count>(is_added ? count + amount : count - amount);
}

struct SizeClassTotals {
  uint64_t value_count = 0;
  uint64_t holder_bytes = 0;  // The sum of GetHolderBytes.
};

// Includes discarded records and dropped groups until the Compactor has freed them.
struct StoreTotals {
  uint64_t record_count = 0;
  uint64_t expiring_record_count = 0;
  uint64_t tombstone_count = 0;
  uint64_t tombstone_key_bytes = 0;
  std::array<uint64_t, kMaxChunkCount + 1> value_counts_by_chunk_count{};
  std::array<SizeClassTotals, kSizeClassCount> size_classes{};

  uint64_t chunk_bytes = 0;
  uint64_t pending_chunk_bytes = 0;  // Of chunks that await a commit or a SavedNotice.
  uint64_t superseded_chunk_bytes = 0;
  uint64_t modification_count = 0;

  Version max_floor;                 // That any group has had.
  DirectoryFilter directory_filter;  // Of the rows and the lost keys.
};

}  // namespace stripecache
