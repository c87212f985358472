// The replica's side of hot objects: serves ReadReplicaRequest from copies of other nodes' chunks.
//
// A chunk is immutable and its reader has certified the stripe with a quorum, so a copy is never
// invalidated. It is dropped when nobody reads it.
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

  // A reader reports that `chunk` is corrupt. Its replica, if any, fills again after the next
  // sweep.
  void DiscardReplica(const std::string& key, ChunkId chunk);

  // Returns the bytes that further replicas may use.
  uint64_t GetFreeBytes() const;
  // Returns the stripes of the replicas that use memory.
  std::vector<StripeId> ListStripeIds() const;

 private:
  using ReplicaResponder = Responder<ReadReplicaRequest>;

  struct Read {
    ReplicaResponder responder;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  struct Replica {
    std::shared_ptr<ChunkBuffer> buffer;
    // Absent during the fill. An error stays until the next sweep, so readers cause no refill.
    std::optional<Status> fill_status;
    std::vector<Read> waiters;
    bool is_read_since_sweep = true;
    Handle fill_call;
    Handle fill_timer;
  };

  uint64_t GetCapacity() const;
  void HandleRead(const ReadReplicaRequest& request, const ReplicaResponder& responder);
  Status StartFill(const ReadReplicaRequest& request);
  Result<PayloadReceiver> ReceiveFill(ChunkId chunk, Replica& replica,
                                      Response<ReadChunkRequest> response);
  void RestartFillTimer(Replica& replica);
  void FinishFill(Replica& replica, const Status& status);
  void AnswerRead(const Replica& replica, const Read& read);
  void ReleaseBuffer(Replica& replica);
  void ScheduleSweep();

  NodeContext& context_;
  // By chunk and key, since a token is checked against the key alone.
  std::map<std::pair<ChunkId, std::string>, Replica> replicas_;
  uint64_t used_bytes_ = 0;
  size_t waiter_count_ = 0;
  Handle sweep_timer_;
};

}  // namespace stripecache
