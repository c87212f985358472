// The nodes from which one read can request the chunks of a stripe.
#pragma once

#include <optional>
#include <vector>

#include "client/read/block_plan.h"
#include "client/runtime/client_context.h"

namespace stripecache {

// A chunk's holder, or a replica to which the holder has redirected the read.
struct ChunkSource {
  int chunk_index = 0;
  Member holder;
  std::optional<Address> replica;
  bool has_failed = false;  // Until the holder reports the chunk again.
  bool was_late = false;
  int late_request_count = 0;  // Of those outstanding. Such a source gets no further requests.
  int corrupt_reply_count = 0;
  std::vector<uint64_t> block_checksums;  // Of the whole chunk, or empty.

  const Address& GetAddress() const { return replica ? *replica : holder.address; }
  bool IsRequestable() const { return !has_failed && late_request_count == 0; }
};

// A source is identified by its index, which never changes.
class ChunkSources {
 public:
  explicit ChunkSources(ClientContext context) : context_(context) {
    sources_.reserve(kMaxSlotCount);
  }

  ChunkSource& operator[](size_t source_index) { return sources_[source_index]; }

  // Returns the index of the holder's own source.
  size_t AddHolder(int chunk_index, const Member& holder, const std::optional<Address>& replica);

  ChunkMask GetRequestableChunks() const;
  // Without `avoids_slow_nodes`, a node must also have been late in this read to be avoided.
  ChunkAvailability GetAvailability(bool avoids_slow_nodes) const;
  // Returns the best source of a requestable chunk.
  size_t ChooseSource(int chunk_index) const;
  // Returns in turn each requestable holder of a chunk that is not excluded, if there is one.
  std::optional<size_t> ChooseProbedSource(ChunkMask excluded_chunks);

 private:
  size_t AddSource(int chunk_index, const Member& holder, const std::optional<Address>& replica);
  bool IsPreferred(const ChunkSource& source, bool avoids_slow_nodes) const;

  const ClientContext context_;
  std::vector<ChunkSource> sources_;
  size_t probe_count_ = 0;
};

}  // namespace stripecache
