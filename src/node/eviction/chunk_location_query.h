// Asks holders which chunks of a few keys they have now.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <functional>
#include <string>
#include <vector>

#include "node/membership/group_calls.h"

namespace stripecache {

struct ChunkLocations {
  MemberList silent_holders;
  KeyRange range;  // Covered by every reply. Always includes the lowest key.
  // Omits the substitutes that their holders are about to free. Each holder selects before it asks,
  // so two never both count the other's.
  absl::flat_hash_map<StripeId, std::bitset<kMaxChunkCount>> indexes;
};

class ChunkLocationQuery {
 public:
  // `on_done` runs after the constructor, and may destroy this object. Requires: the node holds
  // `group`, and neither `holders` nor `keys` is empty.
  ChunkLocationQuery(NodeContext& context, GroupIndex group, const MemberList& holders,
                     std::vector<std::string> keys, std::function<void(ChunkLocations)> on_done);

 private:
  ChunkLocations result_;
  GroupCalls calls_;
};

}  // namespace stripecache
