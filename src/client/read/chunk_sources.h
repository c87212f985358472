// The nodes from which one read can request the chunks of a stripe.
#pragma once

#include <optional>
#include <vector>

#include "client/read/block_plan.h"
#include "client/runtime/client_context.h"
#include "protocol/data_messages.h"

namespace stripecache {

// A chunk's holder, or a replica to which the holder has redirected the read.
struct ChunkSource {
  int chunk_index = 0;
  Member holder;
  std::optional<Address> replica;
  // A replica has the rows of one slice, as in ReplicaSlices.
  uint16_t segment_row_count = 0;
  uint16_t slice_count = 1;
  uint16_t slice_index = 0;
  bool has_failed = false;  // Until the holder reports the chunk again.
  bool was_late = false;
  int late_request_count = 0;  // Of those outstanding. Such a source gets no further requests.
  int corrupt_reply_count = 0;
  std::vector<uint64_t> block_checksums;  // Of the whole chunk, or empty.

  const Address& GetAddress() const { return replica ? *replica : holder.address; }
  bool HasRow(uint32_t row) const {
    return slice_count == 1 || row / segment_row_count % slice_count == slice_index;
  }
  // Returns the limit of a request that starts at `row`.
  uint32_t GetEndRow(uint32_t row) const {
    return slice_count == 1 ? UINT32_MAX : (row / segment_row_count + 1) * segment_row_count;
  }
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
  size_t AddHolder(int chunk_index, const Member& holder);
  // Adds the replicas that `reply` names, unless the chunk has some.
  void AddReplicas(int chunk_index, const Member& holder, const ReadReply& reply);

  bool HasReplicas() const { return redirected_chunks_ != 0; }
  ChunkMask GetRequestableChunks() const;
  // Without `avoids_slow_nodes`, a node must also have been late in this read to be avoided.
  ChunkAvailability GetAvailability(bool avoids_slow_nodes) const;
  // Returns the best source of a requestable chunk for the block in `row`.
  size_t ChooseSource(int chunk_index, uint32_t row) const;
  // Returns in turn each requestable holder of a chunk that is not excluded, if there is one.
  std::optional<size_t> ChooseProbedSource(ChunkMask excluded_chunks);

 private:
  // Returns the chunks for which the holder or every slice has a source that satisfies `predicate`.
  template <typename Predicate>
  ChunkMask FindChunks(Predicate predicate) const;
  bool IsPreferred(const ChunkSource& source, bool avoids_slow_nodes) const;

  const ClientContext context_;
  std::vector<ChunkSource> sources_;
  ChunkMask redirected_chunks_ = 0;
  size_t probe_count_ = 0;
};

}  // namespace stripecache
