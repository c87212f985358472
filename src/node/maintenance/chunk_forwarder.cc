#include "node/maintenance/chunk_forwarder.h"

#include "node/maintenance/chunk_restore.h"
#include "protocol/chunk_sink.h"

namespace stripecache {

ChunkForwarder::ChunkForwarder(NodeContext& context, TaskClaimer claim_task)
    : context_(context), claim_task_(std::move(claim_task)) {
  context.dispatcher.RegisterHandler<ForwardChunkRequest>(
      std::bind_front(&ChunkForwarder::HandleRequest, this));
}

bool ChunkForwarder::CanForward(const Address& receiver) const {
  const auto retry_time = retry_times_.find(receiver);
  return transfers_.size() < context_.options.maintenance.max_running_task_count &&
         (retry_time == retry_times_.end() || context_.environment.GetTime() >= retry_time->second);
}

void ChunkForwarder::ForwardChunk(GroupIndex group, const RestoreTask& task,
                                  const ChunkHolder& receiver,
                                  std::shared_ptr<ChunkBuffer> buffer) {
  const ForwardChunkRequest request{
      group, task.key, {task.stripe.id, receiver.index}, buffer->block_checksums};
  const auto transfer = transfers_.emplace(transfers_.end());
  transfer->call = StartCall(
      context_.environment, receiver.address, request,
      [this, transfer](const Response<ForwardChunkRequest>& response) {
        if (!response.status.IsOk()) context_.environment.CountEvent("repair.forward_failed");
        transfers_.erase(transfer);
      },
      MakePayload(std::move(buffer)), /*is_background=*/true);
  const MaintenanceOptions& options = context_.options.maintenance;
  transfer->timer = context_.environment.StartTimer(
      2 * options.call_timeout, [this, transfer, &options, address = receiver.address] {
        const TimePoint now = context_.environment.GetTime();
        std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
        retry_times_[address] = now + options.idle_round_interval;
        context_.environment.CountEvent("repair.forward_failed");
        transfers_.erase(transfer);
      });
}

PayloadReceiver ChunkForwarder::HandleRequest(ForwardChunkRequest request,
                                              Responder<ForwardChunkRequest> responder) {
  std::optional<ClaimedTask> claimed = claim_task_(request);
  if (!claimed) {
    responder.SendError({StatusCode::kNotFound, "the node has no task or no memory for the chunk"});
    return {};
  }
  const uint64_t size_bytes = claimed->task.stripe.GetChunkSize();
  if (responder.GetRequestPayloadSize() != size_bytes ||
      request.block_checksums.size() != GetBlockCount(size_bytes)) {
    responder.SendError(MakeError(
        StatusCode::kInvalidArgument, "a chunk of {} bytes cannot have {} bytes and {} checksums",
        size_bytes, responder.GetRequestPayloadSize(), request.block_checksums.size()));
    return {};
  }
  claimed->buffer->block_checksums = request.block_checksums;
  auto sink = std::make_shared<ChunkSink>(request.chunk, claimed->buffer->segments,
                                          std::move(request.block_checksums), 0, claimed->buffer);
  return {sink, [this, sink, group = request.group, claimed = *std::move(claimed),
                 responder = std::move(responder)](const Status& status) {
            if (!status.IsOk()) return responder.SendError(status);
            if (!sink->IsComplete())
              return responder.SendError({StatusCode::kCorrupt, "a block has a wrong checksum"});
            if (StoreRestoredChunk(context_, group, claimed.task, claimed.buffer)) {
              if (claimed.on_stored) claimed.on_stored();
              context_.environment.CountEvent("repair.forwarded_chunk");
            }
            responder.SendReply({});
          }};
}

}  // namespace stripecache
