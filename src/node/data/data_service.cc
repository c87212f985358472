#include "node/data/data_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "node/data/lease_table.h"
#include "node/data/upload_tracker.h"
#include "node/eviction/access_tracker.h"
#include "node/eviction/key_position.h"
#include "node/eviction/quota_enforcer.h"
#include "node/eviction/repair_allowance.h"
#include "node/membership/group_table.h"
#include "node/store/object_store.h"
#include "protocol/chunk_sink.h"

namespace stripecache {
namespace {

// Limits the verification that readers can demand to 1 GB/s, a twentieth of a core.
constexpr Duration kVerificationTimePerByte = 1ns;

}  // namespace

DataService::DataService(NodeContext& context, LeaseTable& leases, AccessTracker& accesses,
                         UploadTracker& uploads, RepairAllowance& allowance, QuotaEnforcer& quotas,
                         UsageCounter& usage)
    : context_(context),
      leases_(leases),
      accesses_(accesses),
      uploads_(uploads),
      allowance_(allowance),
      quotas_(quotas),
      usage_(usage) {
  Dispatcher& dispatcher = context_.dispatcher;
  dispatcher.RegisterHandler<ReadRequest>(std::bind_front(&DataService::HandleRead, this));
  dispatcher.RegisterHandler<ReadChunkRequest>(
      std::bind_front(&DataService::HandleReadChunk, this));
  dispatcher.RegisterHandler<UploadRequest>(std::bind_front(&DataService::HandleUpload, this));
  dispatcher.RegisterHandler<SavedNotice>(std::bind_front(&DataService::HandleSaved, this));
  RegisterHandler(&DataService::HandleReadOutcome);
  RegisterHandler(&DataService::HandleReserve);
  RegisterHandler(&DataService::HandleCommit);
  RegisterHandler(&DataService::HandleAbandon);
  RegisterHandler(&DataService::HandleCorruptChunk);
  RegisterHandler(&DataService::HandleVerifyChunk);
  RegisterHandler(&DataService::HandleReadLosses);
}

template <typename Request>
void DataService::RegisterHandler(
    Result<typename Request::Reply> (DataService::*handler)(const Request&)) {
  context_.dispatcher.RegisterHandler<Request>(
      [this, handler](const Request& request, const Responder<Request>& responder) {
        if constexpr (requires { request.header; }) {
          if (!context_.groups.AdmitOrReject(request.header, responder)) return;
        }
        const auto reply = (this->*handler)(request);
        reply.IsOk() ? responder.SendReply(*reply) : responder.SendError(reply.GetStatus());
      });
}

void DataService::HandleRead(const ReadRequest& request, const Responder<ReadRequest>& responder) {
  const GroupIndex group = request.header.group;
  const GroupTable& groups = context_.groups;
  Status status = groups.AdmitRead(request.header);
  if (status.IsOk()) status = groups.ValidateKey(group, request.key);

  ReadReply reply;
  for (const ChunkInfo& chunk : context_.chunks.GetChunks(group, request.key)) {
    reply.held_chunks.push_back(chunk.id);
  }
  if (status.GetCode() == StatusCode::kNotMember && groups.GetRole(group) == GroupRole::kNone &&
      !reply.held_chunks.empty()) {
    // The chunks are inherited, and the group still names an earlier incarnation. Without a record,
    // the reply is no vote.
    context_.environment.CountEvent("data.inherited_read");
    return responder.SendReply(reply);
  }
  if (!status.IsOk()) return groups.SendRejection(responder, group, status);
  if (request.header.epoch != groups.GetEpoch(group)) {
    context_.environment.CountEvent("data.read_in_newer_epoch");
    reply.newer_configuration = groups.CopyConfiguration(group);
  }
  if (groups.IsVoter(group)) reply.record = context_.store.GetRecord(group, request.key);
  if (request.sender.level < FeatureLevel::kLevel2 && reply.record && IsCompressed(*reply.record)) {
    return responder.SendError(
        {StatusCode::kInvalidArgument,
         "the value is compressed; upgrade this client to release 0.3.1 or later"});
  }
  if (reply.record && !reply.record->IsValue())
    reply.removal = context_.store.GetRemovalHistory().FindRemoval(group, request.key);
  Payload payload;
  if (reply.record && request.GetAccess() != ReadAccess::kNone) {
    const KeyPosition position =
        GetKeyPosition(request.key, *groups.GetConfiguration(group), context_.self);
    if (position.is_first && !request.reports_outcome) CountRead(request.key, reply.record->kind);
    if (position.is_first && traffic_.IsCounting()) traffic_.RecordRead(request, *reply.record);
    if (position.observes_reads) accesses_.RecordRead(group, request.key);
    if (reply.record->IsValue() && reply.record->stripe.id != request.cached_stripe_id)
      payload = SelectChunk(request, reply);
  }
  responder.SendReply(reply, std::move(payload));
}

Result<EmptyReply> DataService::HandleReadOutcome(const ReadOutcomeNotice& notice) {
  RETURN_IF_ERROR(ValidateRecordKind(notice.kind));
  CountRead(notice.key, notice.kind);
  return EmptyReply();
}

void DataService::CountRead(std::string_view key, RecordKind kind) {
  ++read_counts_[static_cast<size_t>(kind)];
  usage_.CountEvent(key, kind == RecordKind::kValue ? &UsageCounter::EventCounts::hit_count
                                                    : &UsageCounter::EventCounts::miss_count);
  if (kind == RecordKind::kEvicted)
    usage_.CountEvent(key, &UsageCounter::EventCounts::evicted_miss_count);
}

Payload DataService::SelectChunk(const ReadRequest& request, ReadReply& reply) {
  const Stripe& stripe = reply.record->stripe;
  const auto chunk = std::find_if(reply.held_chunks.begin(), reply.held_chunks.end(),
                                  [&](ChunkId id) { return id.stripe_id == stripe.id; });
  if (chunk == reply.held_chunks.end()) return {};
  replica_router_.RedirectRead(request, chunk->index, reply);
  if (!request.selection.value_or(ChunkSelection()).IsChunkSelected(stripe, chunk->index))
    return {};
  if (reply.replica || (request.GetAccess() == ReadAccess::kRanges && request.reader_id == 0))
    return {};
  // A replica fills a slice only once this reader reaches it, so an overwrite must keep the chunk.
  const uint64_t prefix_size =
      reply.replica_slices ? 0 : request.GetPrefixSize(stripe, chunk->index);
  if (prefix_size < stripe.GetChunkSize()) readers_.AddReader(*chunk, request.reader_id);
  if (prefix_size == 0) return {};
  auto buffer = context_.chunks.PinChunk(request.header.group, request.key, *chunk);
  reply.block_checksums = buffer->block_checksums;
  context_.chunks.CountSentBytes(prefix_size);
  replica_router_.RecordSentBytes(request.key, prefix_size);
  return MakePayload(std::move(buffer), 0, prefix_size);
}

void DataService::HandleReadChunk(const ReadChunkRequest& request,
                                  const Responder<ReadChunkRequest>& responder) {
  auto buffer = context_.chunks.PinChunk(request.group, request.key, request.chunk);
  if (!buffer) buffer = readers_.FindChunk(request.key, request.chunk);
  if (!buffer) {
    return responder.SendError(MakeError(StatusCode::kNotFound,
                                         "the node does not hold chunk {} of the stripe",
                                         request.chunk.index));
  }
  const uint64_t size_bytes = GetTotalSize(buffer->segments);
  if (request.offset % kBlockBytes != 0 || request.offset > size_bytes) {
    return responder.SendError(MakeError(StatusCode::kInvalidArgument,
                                         "offset {} is not a multiple of {} in a chunk of {} bytes",
                                         request.offset, kBlockBytes, size_bytes));
  }
  Payload payload = MakePayload(buffer, request.offset, request.size);
  const uint64_t payload_size = GetTotalSize(payload.segments);
  ReadChunkReply reply;
  if (OmittedBytes omitted{request.unneeded_head_bytes, request.unneeded_tail_bytes};
      omitted.GetTotalBytes() > 0 && omitted.GetTotalBytes() < payload_size) {
    omitted.ComputeChecksums(request.chunk, request.offset, payload.segments);
    payload.segments =
        SliceSegments(payload.segments, omitted.head_bytes, payload_size - omitted.GetTotalBytes());
    reply.omitted = omitted;
  }
  context_.chunks.CountSentBytes(GetTotalSize(payload.segments));
  if (request.size == 0 && request.reader_id != 0)
    readers_.AddReader(request.chunk, request.reader_id);
  if (payload_size > 0 && !request.is_background) {
    readers_.RecordRequest(request.chunk, request.reader_id,
                           request.offset + payload_size == size_bytes);
    // A replica of release 0.3.1 omits `is_fill`, and is the only sender to omit the size.
    if (!request.is_fill && request.size != UINT64_MAX)
      replica_router_.RecordSentBytes(request.key, payload_size);
  }
  if (!request.omits_checksums) reply.block_checksums = buffer->block_checksums;
  responder.SendReply(reply, std::move(payload), request.is_background);
}

PayloadReceiver DataService::HandleUpload(UploadRequest request,
                                          Responder<UploadRequest> responder) {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return {};
  const uint64_t size_bytes = responder.GetRequestPayloadSize();
  if (request.chunk_bytes == 0) request.chunk_bytes = size_bytes;
  const auto prepared = PrepareUpload(request, size_bytes);
  if (prepared.GetCode() == StatusCode::kOverloaded && size_bytes == 0 &&
      upload_queue_.AddRequest(request, responder)) {
    return {};
  }
  if (!prepared.IsOk() || *prepared == nullptr) {
    prepared.IsOk() ? responder.SendReply({}) : responder.SendError(prepared.GetStatus());
    return {};
  }
  using enum PartialChunk::BlockState;
  const std::shared_ptr<PartialChunk>& chunk = *prepared;
  const size_t first_block = request.offset / kBlockBytes;
  const auto blocks = std::span(chunk->blocks).subspan(first_block, GetBlockCount(size_bytes));
  if (std::ranges::count(blocks, kMissing) < std::ssize(blocks)) {
    std::ranges::count(blocks, kVerified) == std::ssize(blocks)
        ? responder.SendReply({.is_incomplete = true})
        : responder.SendError({StatusCode::kNotReady, "another copy of the part is arriving"});
    return {};
  }
  std::ranges::fill(blocks, kReceiving);
  std::ranges::copy(request.block_checksums, chunk->buffer->block_checksums.data() + first_block);
  std::function<void()> on_progress;
  if (size_bytes < request.chunk_bytes) {
    partial_chunks_.KeepChunk(chunk, responder);
    on_progress = [this, id = std::pair(request.chunk.stripe_id, request.key)] {
      partial_chunks_.RestartTimeout(id);
    };
  }
  auto sink = std::make_shared<ChunkSink>(
      request.chunk, SliceSegments(chunk->buffer->segments, request.offset, size_bytes),
      std::move(request.block_checksums), request.offset, chunk->buffer);
  auto on_complete = [this, request = std::move(request), responder = std::move(responder), chunk,
                      blocks, sink](const Status& transfer_status) {
    std::ranges::fill(blocks, transfer_status.IsOk() && sink->IsComplete() ? kVerified : kMissing);
    if (!transfer_status.IsOk()) {
      context_.environment.CountEvent("data.upload_interrupted");
      return responder.SendError(transfer_status);
    }
    if (!sink->IsComplete()) {
      context_.environment.CountEvent("data.upload_corrupt");
      return responder.SendError(MakeError(StatusCode::kCorrupt,
                                           "the uploaded block at offset {} has a wrong checksum",
                                           sink->GetVerifiedOffset()));
    }
    if (std::ranges::count(chunk->blocks, kVerified) < std::ssize(chunk->blocks)) {
      return responder.SendReply({.is_incomplete = true});
    }
    partial_chunks_.RemoveChunk({request.chunk.stripe_id, request.key});
    // The epoch and the fence may have changed during the transfer.
    if (!context_.groups.AdmitOrReject(request.header, responder)) return;
    const Status status = StoreUpload(request, chunk->buffer);
    status.IsOk() ? responder.SendReply({}) : responder.SendError(status);
  };
  return {sink, std::move(on_complete), std::move(on_progress)};
}

bool DataService::ResumeUpload(const UploadRequest& request,
                               const Responder<UploadRequest>& responder) {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return true;
  const auto chunk = PrepareUpload(request, 0);
  if (chunk.GetCode() == StatusCode::kOverloaded) return false;
  if (chunk.IsOk() && *chunk != nullptr) partial_chunks_.KeepChunk(*chunk, responder);
  chunk.IsOk() ? responder.SendReply({.is_incomplete = *chunk != nullptr})
               : responder.SendError(chunk.GetStatus());
  return true;
}

Result<std::shared_ptr<PartialChunk>> DataService::PrepareUpload(const UploadRequest& request,
                                                                 uint64_t size_bytes) {
  RETURN_IF_ERROR(context_.groups.ValidateKey(request.header.group, request.key));
  RETURN_IF_ERROR(ValidateValueSize(request.chunk_bytes));
  if (request.offset % kBlockBytes != 0 || request.offset > request.chunk_bytes ||
      size_bytes > request.chunk_bytes - request.offset ||
      (size_bytes % kBlockBytes != 0 && request.offset + size_bytes != request.chunk_bytes)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} bytes at offset {} are not whole blocks of a chunk of {} bytes",
                     size_bytes, request.offset, request.chunk_bytes);
  }
  if (request.chunk.index >= kMaxChunkCount) {
    return MakeError(StatusCode::kInvalidArgument, "chunk index {} is not below {}",
                     request.chunk.index, kMaxChunkCount);
  }
  if (request.block_checksums.size() != GetBlockCount(size_bytes)) {
    return MakeError(StatusCode::kInvalidArgument, "a chunk of {} bytes needs {} checksums, not {}",
                     size_bytes, GetBlockCount(size_bytes), request.block_checksums.size());
  }
  RETURN_IF_ERROR(CheckFence(request.header.group, request.version));
  ASSIGN_OR_RETURN(const bool is_stored,
                   context_.chunks.HasChunk(request.header.group, request.key, request.chunk));
  if (is_stored) return std::shared_ptr<PartialChunk>();
  ASSIGN_OR_RETURN(auto chunk, partial_chunks_.FindChunk(request));
  if (chunk != nullptr) return chunk;
  uploads_.ReleaseAdmission(request.version.writer_id);
  if (!request.is_last_resort)
    RETURN_IF_ERROR(context_.store.GetBudget().CheckLoweredMemory(request.chunk_bytes));
  ASSIGN_OR_RETURN(auto buffer, upload_queue_.AllocateChunk(request));
  const size_t block_count = GetBlockCount(request.chunk_bytes);
  buffer->block_checksums.resize(block_count);
  return std::make_shared<PartialChunk>(
      PartialChunk{request, std::move(buffer), std::vector<PartialChunk::BlockState>(block_count),
                   uploads_.RegisterUpload(request.header.group, request.version)});
}

Status DataService::StoreUpload(const UploadRequest& request,
                                const std::shared_ptr<ChunkBuffer>& buffer) {
  const GroupIndex group = request.header.group;
  RETURN_IF_ERROR(CheckFence(group, request.version));
  RETURN_IF_ERROR(leases_.CheckCreation(group, request.key, request.version));
  leases_.HandleUpload(request);
  uploads_.ExpectCommit(group, request.version, context_.options.maintenance.fence_delay);
  return context_.chunks.InsertChunk(group, request.key, request.version, request.chunk, buffer);
}

Status DataService::CheckFence(GroupIndex group, const Version& version) {
  RETURN_IF_ERROR(versions_.AdmitVersion(group, version));
  const GroupVersions versions = context_.store.GetVersions(group);
  const Version& fence = std::max(versions.fence, versions.floor);
  if (version > fence) return {};
  context_.environment.CountEvent("data.fenced");
  return MakeError(StatusCode::kFenced, "version {} is at or below the fence {} of group {}",
                   FormatVersion(version), FormatVersion(fence), group);
}

Result<ReserveReply> DataService::HandleReserve(const ReserveRequest& request) {
  const GroupIndex group = request.header.group;
  RETURN_IF_ERROR(context_.groups.ValidateKey(group, request.key));
  RETURN_IF_ERROR(quotas_.ValidateValueSize(request.key, request.stored_bytes));
  RETURN_IF_ERROR(context_.store.AdmitWrite(group, request.key));
  RETURN_IF_ERROR(uploads_.AdmitSet(request.version.writer_id, request.chunk_bytes));
  const Version previous_clock = context_.store.GetVersions(group).clock;
  // A writer in another generation learns the present one from the reply.
  if (Status status = versions_.AdmitVersion(group, request.version);
      !status.IsOk() && status.GetCode() != StatusCode::kFenced) {
    return status;
  }
  if (request.precedes_commit) {
    // The writer can still start again, which it cannot after its commit.
    RETURN_IF_ERROR(CheckFence(group, request.version));
    RETURN_IF_ERROR(leases_.CheckCreation(group, request.key, request.version));
    if (request.lease_id == 0)
      RETURN_IF_ERROR(leases_.AddPendingCommit(group, {request.key, request.version}));
    uploads_.ExpectCommit(group, request.version, context_.options.maintenance.fence_delay);
  }
  const bool is_lease_valid = leases_.HandleReserve(request);
  return ReserveReply{previous_clock,
                      is_lease_valid,
                      request.precedes_commit && (is_lease_valid || request.lease_id == 0),
                      context_.environment.GetWallTime().time_since_epoch(),
                      upload_queue_.GrantCredit(request),
                      context_.groups.GetMapStamp(),
                      context_.losses.GetClusterTime()};
}

Status DataService::CheckValueCommit(GroupIndex group, const std::string& key,
                                     const Version& version) {
  const Version stored = context_.store.GetRecord(group, key).version;
  const bool is_replaced = stored > version && stored.writer_id != version.writer_id;
  Status status = leases_.CheckCreation(group, key, version);
  // After the fence, a later record does not show that the creation took effect before it.
  if (status.IsOk() && is_replaced && version.IsCreation()) status = CheckFence(group, version);
  return is_replaced && !status.IsOk() ? Status(StatusCode::kConflict, status.GetMessage())
                                       : status;
}

Result<CommitReply> DataService::HandleCommit(const CommitRequest& request) {
  const GroupIndex group = request.header.group;
  RETURN_IF_ERROR(context_.groups.ValidateKey(group, request.key));
  uploads_.ReleaseAdmission(request.record.version.writer_id);
  partial_chunks_.RemoveChunk({request.record.stripe.id, request.key});
  upload_queue_.RemoveRequest({request.record.stripe.id, request.key});
  const absl::Cleanup end_grant = [&] { leases_.HandleCommit(request); };
  if (request.record.IsValue())
    RETURN_IF_ERROR(CheckValueCommit(group, request.key, request.record.version));
  if (const Record previous = context_.store.GetRecord(group, request.key);
      !IsStoredAtOrAbove(previous, request.record.version)) {
    RETURN_IF_ERROR(CheckFence(group, request.record.version));
    RETURN_IF_ERROR(context_.store.MergeRecord(group, request.key, request.record));
    // A checkpoint can free the previous chunk before any SavedNotice arrives.
    readers_.PinSupersededChunks(group, request.key, request.record.version);
    accesses_.RecordCommit(group, request.key, request.record);
    if (traffic_.IsCounting() &&
        GetKeyPosition(request.key, *context_.groups.GetConfiguration(group), context_.self)
            .is_first)
      traffic_.RecordSet(request.key, request.record);
    allowance_.RecordCommit(group, previous, request.record);
    quotas_.RecordCommit(group, request.key, previous, request.record);
  }
  return CommitReply{std::ranges::any_of(
      context_.chunks.GetChunks(group, request.key),
      [&](const ChunkInfo& chunk) { return chunk.version != request.record.version; })};
}

void DataService::HandleSaved(const SavedNotice& notice, const Responder<SavedNotice>& responder) {
  // A client's notice counts only after its commit. Otherwise a checkpoint frees the chunks.
  if (versions_.IsInGeneration(notice.group, notice.version) &&
      (responder.GetPeerRole() == Role::kNode ||
       IsStoredAtOrAbove(context_.store.GetRecord(notice.group, notice.key), notice.version))) {
    readers_.PinSupersededChunks(notice.group, notice.key, notice.version);
    context_.chunks.FreeSupersededChunks(notice.group, notice.key, notice.version);
  }
  responder.SendReply({});
}

Result<EmptyReply> DataService::HandleAbandon(const AbandonNotice& notice) {
  if (const Record record = context_.store.GetRecord(notice.group, notice.key);
      record.IsValue() && record.stripe.id == notice.stripe_id) {
    return Status(StatusCode::kInvalidArgument, "a committed stripe cannot be abandoned");
  }
  partial_chunks_.CloseStripe({notice.stripe_id, notice.key});
  upload_queue_.RemoveRequest({notice.stripe_id, notice.key});
  for (const ChunkInfo& chunk : context_.chunks.GetChunks(notice.group, notice.key)) {
    // Repair may rely on a fenced chunk, so a late notice leaves that to the checkpoint.
    if (chunk.id.stripe_id == notice.stripe_id &&
        chunk.version > context_.store.GetVersions(notice.group).fence) {
      context_.environment.CountEvent("data.chunk_abandoned");
      context_.chunks.FreeChunk(notice.group, notice.key, chunk.id);
    }
  }
  return EmptyReply();
}

Result<EmptyReply> DataService::HandleCorruptChunk(const CorruptChunkNotice& notice) {
  replica_cache_.DiscardReplica(notice.key, notice.chunk);
  const TimePoint now = context_.environment.GetTime();
  const auto buffer = context_.chunks.PinChunk(notice.group, notice.key, notice.chunk);
  if (!buffer || now < next_verification_time_) return EmptyReply();
  next_verification_time_ = now + GetTotalSize(buffer->segments) * kVerificationTimePerByte;
  std::ignore = HandleVerifyChunk({notice});
  return EmptyReply();
}

Result<EmptyReply> DataService::HandleVerifyChunk(const VerifyChunkRequest& request) {
  if (const auto buffer = context_.chunks.PinChunk(request.group, request.key, request.chunk)) {
    if (ComputeBlockChecksums(request.chunk, AsConstSegments(buffer->segments)) ==
        buffer->block_checksums)
      return EmptyReply();
    context_.environment.CountEvent("data.corrupt_chunk_discarded");
    context_.chunks.FreeDamagedChunk(request.group, request.key, request.chunk);
  }
  return MakeError(StatusCode::kNotFound, "the node has no intact chunk {} of the stripe",
                   request.chunk.index);
}

Result<LossPage> DataService::HandleReadLosses(const ReadLossesRequest& request) {
  return context_.store.GetLosses().ReadPage(request.header.group, request.cursor);
}

}  // namespace stripecache
