// The uploads that wait for memory on a full node, before any of their bytes are sent.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "node/data/partial_chunk_table.h"
#include "node/eviction/sliding_sum.h"
#include "node/node_context.h"
#include "protocol/data_messages.h"

namespace stripecache {

class UploadTracker;

// Every node serves the lowest version first, and takes memory back from higher ones that block it.
// The oldest set therefore gets all its chunks, and partly admitted stripes cannot deadlock. See
// journal/write-bursts.md.
class UploadQueue {
 public:
  // Answers the request and returns true, unless its chunk finds no memory.
  using ResumeFunction = std::function<bool(const UploadRequest&, const Responder<UploadRequest>&)>;

  UploadQueue(NodeContext& context, UploadTracker& uploads, PartialChunkTable& partial_chunks,
              ResumeFunction resume_upload);
  UploadQueue(const UploadQueue&) = delete;
  UploadQueue& operator=(const UploadQueue&) = delete;
  ~UploadQueue();

  // Fails like MemoryManager::AllocateChunk, and with kOverloaded if an earlier upload waits.
  Result<std::shared_ptr<ChunkBuffer>> AllocateChunk(const UploadRequest& request);
  // Call if AllocateChunk has failed with kOverloaded for a request without a payload. Returns
  // false if the request may not wait. Otherwise it is answered within its max_wait_time.
  bool AddRequest(const UploadRequest& request, const Responder<UploadRequest>& responder);
  // Answers the waiting request of a stripe that was committed or abandoned.
  void RemoveRequest(const PartialChunkTable::UploadId& id);

  // Returns ReserveReply::chunk_credit_bytes.
  uint64_t GrantCredit(const ReserveRequest& request);

 private:
  // Whether the chunk is large, its version, and its upload.
  using Position = std::tuple<bool, Version, PartialChunkTable::UploadId>;
  struct Waiter {
    UploadRequest request;
    Responder<UploadRequest> responder;
    TimePoint start_time;
    uint64_t admission_count = 0;  // Of the queue, at start_time.
    uint64_t growth_bytes = 0;  // What the chunk adds once it has replaced the key's present one.
    std::shared_ptr<const void> registration;  // With the UploadTracker.
  };
  using WaiterMap = std::map<Position, Waiter>;

  static Position GetPosition(const UploadRequest& request);
  WaiterMap::iterator EraseWaiter(WaiterMap::iterator waiter);
  void ScheduleStep();
  void AdmitWaiters();
  void AnswerExpiredWaiters();

  NodeContext& context_;
  UploadTracker& uploads_;
  PartialChunkTable& partial_chunks_;
  const ResumeFunction resume_upload_;
  WaiterMap waiters_;
  uint64_t growth_bytes_ = 0;
  uint64_t admission_count_ = 0;
  // Of the latest admission, or of the first rejection after a time without any.
  TimePoint progress_time_;
  std::optional<TimePoint> rejection_time_;  // The latest.
  TimePoint next_expiry_time_;
  SlidingSum writer_counts_{kCreditLifetime, kCreditLifetime / 32};
  std::optional<Handle> timer_;
};

}  // namespace stripecache
