// The ids of a group's chunks, stored compactly so that a survey need not read every row.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "coding/checksum.h"
#include "common/status.h"

namespace stripecache {

class ChunkInventory {
 public:
  // Requires that a removed id was added.
  void CountChunk(ChunkId id, bool is_added) {
    const PackedId packed(std::bit_cast<PackedId::first_type>(id.stripe_id), id.index);
    if (is_added) {
      ids_.insert(packed);
      return;
    }
    const auto position = ids_.find(packed);
    CHECK(position != ids_.end());
    ids_.erase(position);
  }

  std::vector<ChunkId> ListChunkIds() const {
    std::vector<ChunkId> ids;
    ids.reserve(ids_.size());
    for (const auto& [stripe_id, index] : ids_)
      ids.push_back({std::bit_cast<StripeId>(stripe_id), index});
    return ids;
  }

 private:
  using PackedId = std::pair<std::array<uint8_t, sizeof(StripeId)>, uint8_t>;

  // Nothing prevents a writer from using one stripe id for two keys.
  absl::btree_multiset<PackedId> ids_;
};

}  // namespace stripecache
