// Passes chunks between the members that restore one stripe, so that only one reads its k sources.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "node/node_context.h"
#include "protocol/maintenance_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

// Every receiver has a task of its own, and the first to start decodes for all. A chunk that is not
// delivered therefore costs only its receiver's own reads.
class ChunkForwarder {
 public:
  struct ClaimedTask {
    RestoreTask task;
    std::shared_ptr<ChunkBuffer> buffer;
    std::function<void()> on_stored;
  };
  // Removes the task for the request's chunk from the queue, if there is one and it finds memory.
  using TaskClaimer = std::function<std::optional<ClaimedTask>(const ForwardChunkRequest&)>;

  // Registers the handler of ForwardChunkRequest.
  ChunkForwarder(NodeContext& context, TaskClaimer claim_task);

  // False while `receiver` is slow, or too many chunks wait for their receivers.
  bool CanForward(const Address& receiver) const;
  void ForwardChunk(GroupIndex group, const RestoreTask& task, const ChunkHolder& receiver,
                    std::shared_ptr<ChunkBuffer> buffer);

 private:
  struct Transfer {
    Handle call;
    Handle timer;
  };

  PayloadReceiver HandleRequest(ForwardChunkRequest request,
                                Responder<ForwardChunkRequest> responder);

  NodeContext& context_;
  const TaskClaimer claim_task_;
  std::list<Transfer> transfers_;
  std::map<Address, TimePoint> retry_times_;  // Of the receivers that have timed out.
};

}  // namespace stripecache
