// Serves the requests of readers and writers.
#pragma once

#include <functional>
#include <memory>

#include "node/data/absence_service.h"
#include "node/data/listing_service.h"
#include "node/data/partial_chunk_table.h"
#include "node/data/reader_table.h"
#include "node/data/upload_queue.h"
#include "node/data/version_validator.h"
#include "node/diagnosis/traffic_counter.h"
#include "node/hot_replicas/replica_cache.h"
#include "node/hot_replicas/replica_router.h"
#include "node/node_context.h"
#include "protocol/data_messages.h"
#include "protocol/loss_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/storage_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

class AccessTracker;
class LeaseTable;
class QuotaEnforcer;
class RepairAllowance;
class UploadTracker;
class UsageCounter;

class DataService {
 public:
  DataService(NodeContext& context, LeaseTable& leases, AccessTracker& accesses,
              UploadTracker& uploads, RepairAllowance& allowance, QuotaEnforcer& quotas,
              UsageCounter& usage);

  const ReadCounts& GetReadCounts() const { return read_counts_; }

 private:
  // Registers a handler whose result is the reply. It runs only if the GroupHeader is admitted.
  template <typename Request>
  void RegisterHandler(Result<typename Request::Reply> (DataService::*handler)(const Request&));

  void HandleRead(const ReadRequest& request, const Responder<ReadRequest>& responder);
  Result<EmptyReply> HandleReadOutcome(const ReadOutcomeNotice& notice);
  void CountRead(std::string_view key, RecordKind kind);
  // Returns the prefix of the chunk to send, if any, and describes it in `reply`.
  Payload SelectChunk(const ReadRequest& request, ReadReply& reply);
  void HandleReadChunk(const ReadChunkRequest& request,
                       const Responder<ReadChunkRequest>& responder);
  PayloadReceiver HandleUpload(UploadRequest request, Responder<UploadRequest> responder);
  // See UploadQueue::ResumeFunction.
  bool ResumeUpload(const UploadRequest& request, const Responder<UploadRequest>& responder);
  // Returns null if the chunk is already stored.
  Result<std::shared_ptr<PartialChunk>> PrepareUpload(const UploadRequest& request,
                                                      uint64_t size_bytes);
  Status StoreUpload(const UploadRequest& request, const std::shared_ptr<ChunkBuffer>& buffer);
  Status CheckFence(GroupIndex group, const Version& version);

  Result<ReserveReply> HandleReserve(const ReserveRequest& request);
  // Fails if an acknowledgement could contradict the outcome of a creation: with kConflict if a
  // later record makes that final, and otherwise with kFenced.
  Status CheckValueCommit(GroupIndex group, const std::string& key, const Version& version);
  Result<CommitReply> HandleCommit(const CommitRequest& request);
  void HandleSaved(const SavedNotice& notice, const Responder<SavedNotice>& responder);
  Result<EmptyReply> HandleAbandon(const AbandonNotice& notice);
  Result<EmptyReply> HandleVerifyChunk(const VerifyChunkRequest& request);
  Result<EmptyReply> HandleCorruptChunk(const CorruptChunkNotice& notice);
  Result<LossPage> HandleReadLosses(const ReadLossesRequest& request);

  NodeContext& context_;
  LeaseTable& leases_;
  AccessTracker& accesses_;
  UploadTracker& uploads_;
  RepairAllowance& allowance_;
  QuotaEnforcer& quotas_;
  UsageCounter& usage_;
  AbsenceService absence_service_{context_};
  ListingService listing_service_{context_, leases_};
  TrafficCounter traffic_{context_};
  ReaderTable readers_{context_};
  VersionValidator versions_{context_};
  ReplicaCache replica_cache_{context_};
  ReplicaRouter replica_router_{context_, replica_cache_};
  PartialChunkTable partial_chunks_{context_.environment};
  UploadQueue upload_queue_{context_, uploads_, partial_chunks_,
                            std::bind_front(&DataService::ResumeUpload, this)};
  ReadCounts read_counts_{};
  TimePoint next_verification_time_;
};

}  // namespace stripecache
