#include "node/eviction/chunk_location_query.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace stripecache {

ChunkLocationQuery::ChunkLocationQuery(NodeContext& context, GroupIndex group,
                                       const MemberList& holders, std::vector<std::string> keys,
                                       std::function<void(ChunkLocations)> on_done)
    : result_{.silent_holders = holders},
      calls_(context, group, context.options.maintenance.call_timeout) {
  std::ranges::sort(keys);
  for (const Member& holder : holders) {
    calls_.AddCall(
        holder, InventoryRequest{{}, {}, keys},
        [this, holder, lowest_key = keys.front()](const InventoryReply& reply) {
          result_.silent_holders.erase(std::ranges::find(result_.silent_holders, holder));
          if (!reply.last_key.empty()) {
            result_.range.TruncateAt(std::max(reply.last_key, lowest_key));
          }
          absl::flat_hash_set<StripeId> selected;
          for (const ChunkId& chunk : reply.selected_substitutes.value_or(std::vector<ChunkId>()))
            selected.insert(chunk.stripe_id);
          for (const ChunkId& chunk : reply.chunks) {
            if (chunk.index < kMaxChunkCount && !selected.contains(chunk.stripe_id)) {
              result_.indexes[chunk.stripe_id].set(chunk.index);
            }
          }
        });
  }
  calls_.WaitForReplies(
      [this, on_done = std::move(on_done)](bool) { on_done(std::move(result_)); });
}

}  // namespace stripecache
