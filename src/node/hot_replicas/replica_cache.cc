#include "node/hot_replicas/replica_cache.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"
#include "protocol/chunk_sink.h"

namespace stripecache {
namespace {

constexpr size_t kMaxReplicaCount = 4096;
constexpr size_t kMaxWaiterCount = 4096;

}  // namespace

ReplicaCache::ReplicaCache(NodeContext& context) : context_(context) {
  context.dispatcher.RegisterHandler<ReadReplicaRequest>(
      std::bind_front(&ReplicaCache::HandleRead, this));
}

void ReplicaCache::DiscardReplica(const std::string& key, ChunkId chunk) {
  for (auto position = replicas_.lower_bound({chunk, key});
       position != replicas_.end() && position->first.chunk == chunk && position->first.key == key;
       ++position) {
    FinishFill(position->second, {StatusCode::kCorrupt, "a reader found the replica corrupt"});
  }
}

uint64_t ReplicaCache::GetFreeBytes() const {
  return SubtractSaturating(GetCapacity(), used_bytes_);
}

std::vector<StripeId> ReplicaCache::ListStripeIds() const {
  std::vector<StripeId> stripe_ids;
  for (const auto& [id, replica] : replicas_) {
    if (replica.buffer && (stripe_ids.empty() || stripe_ids.back() != id.chunk.stripe_id))
      stripe_ids.push_back(id.chunk.stripe_id);
  }
  return stripe_ids;
}

ReplicaCache::ReplicaId ReplicaCache::GetReplicaId(const ReadReplicaRequest& request) {
  const uint64_t segment_bytes = request.segment_block_count * kBlockBytes;
  if (segment_bytes == 0) return {request.chunk, request.key, 0, UINT64_MAX};
  return {request.chunk, request.key, request.offset / segment_bytes * segment_bytes,
          segment_bytes};
}

uint64_t ReplicaCache::GetCapacity() const { return context_.store.GetBudget().GetReplicaLimit(); }

void ReplicaCache::HandleRead(const ReadReplicaRequest& request,
                              const ReplicaResponder& responder) {
  const ReplicaId id = GetReplicaId(request);
  if (!replicas_.contains(id)) {
    const Status status = StartFill(request);
    if (!status.IsOk()) return responder.SendError(status);
  }
  Replica& replica = replicas_.at(id);
  replica.is_read_since_sweep = true;
  const Read read{responder, request.offset - id.offset, request.size};
  if (TryAnswerRead(replica, read)) return;
  if (waiter_count_ == kMaxWaiterCount) {
    return responder.SendError(
        MakeError(StatusCode::kOverloaded, "{} reads wait for replicas to fill", kMaxWaiterCount));
  }
  replica.waiters.push_back(read);
  ++waiter_count_;
}

Status ReplicaCache::StartFill(const ReadReplicaRequest& request) {
  RETURN_IF_ERROR(ValidateKey(request.key));
  // The address comes from the cluster map, so a reader cannot make the node connect elsewhere.
  const std::vector<NodeInfo>& nodes = context_.groups.GetNodes();
  const auto holder = std::find_if(nodes.begin(), nodes.end(), [&](const NodeInfo& node) {
    return node.member.incarnation == request.holder;
  });
  if (holder == nodes.end()) return {StatusCode::kNotFound, "the holder is not in the cluster map"};
  if (replicas_.size() == kMaxReplicaCount) {
    return MakeError(StatusCode::kOverloaded, "the node has {} replicas", kMaxReplicaCount);
  }

  if (replicas_.empty()) ScheduleSweep();
  context_.environment.CountEvent("hot.fill");
  const ReplicaId id = GetReplicaId(request);
  Replica& replica = replicas_[id];
  RestartFillTimer(replica);
  replica.fill_call = StartCall(context_.environment, holder->member.address,
                                ReadChunkRequest{.group = request.group,
                                                 .key = request.key,
                                                 .chunk = request.chunk,
                                                 .offset = id.offset,
                                                 .size = id.max_size,
                                                 .is_fill = true},
                                [this, request, &replica](Response<ReadChunkRequest> response) {
                                  Result<PayloadReceiver> receiver =
                                      ReceiveFill(request, replica, std::move(response));
                                  if (receiver.IsOk()) return *std::move(receiver);
                                  FinishFill(replica, receiver.GetStatus());
                                  return PayloadReceiver();
                                });
  return {};
}

Result<PayloadReceiver> ReplicaCache::ReceiveFill(const ReadReplicaRequest& request,
                                                  Replica& replica,
                                                  Response<ReadChunkRequest> response) {
  RETURN_IF_ERROR(response.status);
  const uint64_t size_bytes = response.payload_size;
  const ReplicaId id = GetReplicaId(request);
  const uint64_t first_block = id.offset / kBlockBytes;
  const uint64_t end_block = first_block + GetBlockCount(size_bytes);
  const uint64_t chunk_block_count = response.reply.block_checksums.size();
  if (size_bytes == id.max_size ? chunk_block_count < end_block : chunk_block_count != end_block) {
    return MakeError(StatusCode::kCorrupt, "the holder sent {} checksums for {} bytes at offset {}",
                     chunk_block_count, size_bytes, id.offset);
  }
  if (size_bytes > GetFreeBytes()) {
    return MakeError(StatusCode::kOverloaded,
                     "a replica of {} bytes does not fit: {} of {} bytes are in use", size_bytes,
                     used_bytes_, GetCapacity());
  }
  replica.buffer = context_.memory.AllocateFreeChunk(size_bytes);
  if (!replica.buffer) {
    return MakeError(StatusCode::kOverloaded,
                     "the node has no free memory for a replica of {} bytes", size_bytes);
  }
  used_bytes_ += size_bytes;
  replica.buffer->block_checksums = std::move(response.reply.block_checksums);

  const uint64_t* checksums = replica.buffer->block_checksums.data();
  auto sink = std::make_shared<ChunkSink>(
      id.chunk, replica.buffer->segments,
      std::vector(checksums + first_block, checksums + end_block), id.offset, replica.buffer);
  auto on_progress = [this, &replica, sink, offset = id.offset] {
    RestartFillTimer(replica);
    replica.verified_bytes = sink->GetVerifiedOffset() - offset;
    AnswerWaiters(replica);
  };
  auto on_complete = [this, &replica, sink, request, chunk_block_count](Status status) {
    if (status.IsOk() && !sink->IsComplete()) {
      status = MakeError(StatusCode::kCorrupt, "the holder's block at offset {} is corrupt",
                         sink->GetVerifiedOffset());
    }
    if (status.IsOk()) PrefetchSegment(request, chunk_block_count);
    FinishFill(replica, status);
  };
  return PayloadReceiver{sink, on_complete, on_progress};
}

void ReplicaCache::PrefetchSegment(ReadReplicaRequest request, uint64_t chunk_block_count) {
  request.offset = GetReplicaId(request).offset +
                   kBlockBytes * request.segment_block_count * request.slice_count;
  if (request.offset / kBlockBytes < chunk_block_count &&
      !replicas_.contains(GetReplicaId(request)))
    std::ignore = StartFill(request);
}

void ReplicaCache::RestartFillTimer(Replica& replica) {
  const Duration timeout = context_.options.hot_replicas.fill_timeout;
  replica.fill_timer = context_.environment.StartTimer(timeout, [this, &replica, timeout] {
    FinishFill(replica, MakeError(StatusCode::kUnavailable, "the holder sent nothing for {} s",
                                  ToSeconds(timeout)));
  });
}

void ReplicaCache::FinishFill(Replica& replica, const Status& status) {
  replica.fill_status = status;
  replica.fill_call = {};
  replica.fill_timer = {};
  if (!status.IsOk()) {
    context_.environment.CountEvent("hot.fill_failed");
    ReleaseBuffer(replica);
  }
  AnswerWaiters(replica);
}

void ReplicaCache::AnswerWaiters(Replica& replica) {
  waiter_count_ -= std::erase_if(replica.waiters,
                                 [&](const Read& read) { return TryAnswerRead(replica, read); });
}

bool ReplicaCache::TryAnswerRead(const Replica& replica, const Read& read) {
  if (!replica.fill_status &&
      (!replica.buffer || read.size > SubtractSaturating(replica.verified_bytes, read.offset)))
    return false;
  if (!replica.buffer) {
    read.responder.SendError(*replica.fill_status);
    return true;
  }
  Payload payload = MakePayload(replica.buffer, read.offset, read.size);
  context_.chunks.CountSentBytes(GetTotalSize(payload.segments));
  read.responder.SendReply({replica.buffer->block_checksums}, std::move(payload));
  return true;
}

void ReplicaCache::ReleaseBuffer(Replica& replica) {
  if (replica.buffer) used_bytes_ -= GetTotalSize(replica.buffer->segments);
  replica.buffer = nullptr;
}

void ReplicaCache::ScheduleSweep() {
  sweep_timer_ =
      context_.environment.StartTimer(context_.options.hot_replicas.idle_timeout, [this] {
        // The capacity falls when objects are deleted.
        const uint64_t capacity_bytes = GetCapacity();
        for (auto position = replicas_.begin(); position != replicas_.end();) {
          Replica& replica = position->second;
          const bool is_read = std::exchange(replica.is_read_since_sweep, false);
          if (!replica.fill_status ||
              (replica.buffer && is_read && used_bytes_ <= capacity_bytes)) {
            ++position;
          } else {
            context_.environment.CountEvent("hot.dropped");
            ReleaseBuffer(replica);
            position = replicas_.erase(position);
          }
        }
        if (!replicas_.empty()) ScheduleSweep();
      });
}

}  // namespace stripecache
