// The replica's side of hot objects: serves ReadReplicaRequest from copies of other nodes' chunks.
//
// A chunk is immutable and its reader has certified the stripe with a quorum, so a copy is never
// invalidated. It is dropped when nobody reads it. A replica serves the blocks that it has while
// it receives the others.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "node/node_context.h"
#include "protocol/data_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

class ReplicaCache {
 public:
  // Registers the handler of ReadReplicaRequest.
  explicit ReplicaCache(NodeContext& context);

  // A reader reports that `chunk` is corrupt. Its replicas fill again after the next sweep.
  void DiscardReplica(const std::string& key, ChunkId chunk);

  // Returns the bytes that further replicas may use.
  uint64_t GetFreeBytes() const;
  // Returns the stripes of the replicas that use memory.
  std::vector<StripeId> ListStripeIds() const;

 private:
  using ReplicaResponder = Responder<ReadReplicaRequest>;

  // Names a whole chunk, or one segment of a slice.
  struct ReplicaId {
    ChunkId chunk;
    std::string key;  // A token is checked against the key alone.
    uint64_t offset = 0;
    uint64_t max_size = 0;

    auto operator<=>(const ReplicaId&) const = default;
  };

  struct Read {
    ReplicaResponder responder;
    uint64_t offset = 0;  // Within the replica.
    uint64_t size = 0;
  };

  struct Replica {
    std::shared_ptr<ChunkBuffer> buffer;  // Has the checksums of the whole chunk.
    uint64_t verified_bytes = 0;
    // Absent during the fill. An error stays until the next sweep, so readers cause no refill.
    std::optional<Status> fill_status;
    std::vector<Read> waiters;
    bool is_read_since_sweep = true;
    Handle fill_call;
    Handle fill_timer;
  };

  static ReplicaId GetReplicaId(const ReadReplicaRequest& request);
  uint64_t GetCapacity() const;
  void HandleRead(const ReadReplicaRequest& request, const ReplicaResponder& responder);
  Status StartFill(const ReadReplicaRequest& request);
  Result<PayloadReceiver> ReceiveFill(const ReadReplicaRequest& request, Replica& replica,
                                      Response<ReadChunkRequest> response);
  // Starts the fill of the segment that follows that of `request` in its slice.
  void PrefetchSegment(ReadReplicaRequest request, uint64_t chunk_block_count);
  void RestartFillTimer(Replica& replica);
  void FinishFill(Replica& replica, const Status& status);
  void AnswerWaiters(Replica& replica);
  // Returns false if `read` has to wait for the fill.
  bool TryAnswerRead(const Replica& replica, const Read& read);
  void ReleaseBuffer(Replica& replica);
  void ScheduleSweep();

  NodeContext& context_;
  std::map<ReplicaId, Replica> replicas_;
  uint64_t used_bytes_ = 0;
  size_t waiter_count_ = 0;
  Handle sweep_timer_;
};

}  // namespace stripecache
