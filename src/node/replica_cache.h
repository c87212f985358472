// The replica's side of hot objects: serves ReadReplicaRequest from copies of other nodes' chunks.
//
// A chunk is immutable and its reader has certified the stripe with a quorum, so a copy is never
// invalidated. It is dropped when nobody reads it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "node/hot_replica_options.h"
#include "node/node_context.h"
#include "protocol/data_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

// Returns the limit, in bytes, on the replicas of a node with `memory_bytes`.
inline uint64_t GetReplicaCapacity(const HotReplicaOptions& options, uint64_t memory_bytes) {
  return static_cast<uint64_t>(options.memory_fraction * static_cast<double>(memory_bytes));
}

class ReplicaCache {
 public:
  // Registers the handler of ReadReplicaRequest.
  explicit ReplicaCache(NodeContext& context);

  // A reader reports that `chunk` is corrupt. Its replica, if any, fills again after the next
  // sweep.
  void DiscardReplica(ChunkId chunk);

 private:
  using ReplicaResponder = Responder<ReadReplicaRequest>;

  struct Replica {
    std::shared_ptr<ChunkBuffer> buffer;
    // Absent during the fill. An error stays until the next sweep, so readers cause no refill.
    std::optional<Status> fill_status;
    std::vector<ReplicaResponder> waiters;
    bool is_read_since_sweep = true;
    Handle fill_call;
    Handle fill_timer;
  };

  void HandleRead(const ReadReplicaRequest& request, const ReplicaResponder& responder);
  Status StartFill(const ReadReplicaRequest& request);
  Result<PayloadReceiver> ReceiveFill(ChunkId chunk, Replica& replica,
                                      Response<ReadChunkRequest> response);
  void RestartFillTimer(Replica& replica);
  void FinishFill(Replica& replica, const Status& status);
  void AnswerRead(const Replica& replica, const ReplicaResponder& responder);
  void ReleaseBuffer(Replica& replica);
  void ScheduleSweep();

  NodeContext& context_;
  std::map<ChunkId, Replica> replicas_;
  uint64_t used_bytes_ = 0;
  size_t waiter_count_ = 0;
  Handle sweep_timer_;
};

}  // namespace stripecache
