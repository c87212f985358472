#include "client/write/chunk_upload.h"

namespace stripecache {

ChunkUpload::ChunkUpload(const ClientContext& context, UploadScheduler::Entry& entry,
                         const Address& address, UploadRequest request, const EncodedChunk& chunk,
                         BufferGuard* guard, std::function<void(ResponseBase&)> on_done)
    : environment_(context.environment),
      scheduler_(context.state.uploads),
      entry_(entry),
      address_(address),
      request_(std::move(request)),
      chunk_(chunk),
      guard_(guard),
      on_done_(std::move(on_done)) {
  entry_.RequestGrants();
}

void ChunkUpload::SendPart(const GroupHeader& header, uint64_t size_bytes,
                           const std::shared_ptr<std::atomic<uint64_t>>& progress_count) {
  last_request_time_ = environment_.GetTime();
  if (parts_.empty()) busy_start_time_ = *last_request_time_;
  const auto checksums = std::span(chunk_.block_checksums)
                             .subspan(request_.offset / kBlockBytes, GetBlockCount(size_bytes));
  request_.header = header;
  request_.block_checksums.assign(checksums.begin(), checksums.end());
  const auto part = parts_.emplace(parts_.end(), entry_, size_bytes, *last_request_time_);
  part->offset = request_.offset;
  Payload payload{.segments = SliceSegments(chunk_.bytes, request_.offset, size_bytes),
                  .sent_byte_count = progress_count,
                  .guard = guard_};
  // The guard cannot stop the kernel from reading pages that it has by reference.
  if (guard_ == nullptr)
    payload.zero_copy_reference_count = std::make_shared<std::atomic<uint32_t>>(0);
  part->call = StartCall(
      environment_, address_, request_,
      [this, part, progress_count](Response<UploadRequest> response) {
        HandleResponse(part, response, progress_count);
      },
      std::move(payload));
  request_.offset += size_bytes;
}

void ChunkUpload::SendClaim(const GroupHeader& header, Duration max_wait_time,
                            const std::shared_ptr<std::atomic<uint64_t>>& progress_count) {
  is_claiming_ = true;
  request_.max_wait_time = max_wait_time;
  SendPart(header, 0, progress_count);
}

void ChunkUpload::HandleResponse(std::list<Part>::iterator part, Response<UploadRequest>& response,
                                 const std::shared_ptr<std::atomic<uint64_t>>& progress_count) {
  if (response.status.IsOk()) *progress_count += is_claiming_ ? 1 : part->size_bytes;
  if (response.status.IsOk() && is_claiming_) {
    if (response.reply.is_queued) {
      has_queue_advanced_ = true;
      SendPart(request_.header, 0, progress_count);
      parts_.erase(part);
      return;
    }
    is_claiming_ = false;
    request_.max_wait_time = 0s;
    busy_start_time_ = environment_.GetTime();
  }
  if (response.status.IsOk() && part->size_bytes > 0) {
    const TimePoint now = environment_.GetTime();
    scheduler_.RecordAcknowledgement(part->size_bytes, part->request_time, now);
    entry_.RecordProgress();
    acknowledged_bytes_ += part->size_bytes;
    part_delay_ = now - part->request_time;
  }
  has_source_changed_ = response.status.GetCode() == StatusCode::kCorrupt && HasPartChanged(*part);
  parts_.erase(part);
  if (parts_.empty()) earlier_busy_time_ += environment_.GetTime() - busy_start_time_;
  entry_.RequestGrants();
  if (response.status.IsOk() && response.reply.is_incomplete) {
    if (HasUnsentPart() || !parts_.empty()) return;
    response.status = {StatusCode::kNotReady,
                       "the member has discarded earlier parts of the chunk"};
  }
  std::exchange(on_done_, nullptr)(response);
}

bool ChunkUpload::HasPartChanged(const Part& part) const {
  const BufferAccess access(guard_);
  for (uint64_t block = part.offset / kBlockBytes;
       access.IsAllowed() && block < GetBlockCount(part.offset + part.size_bytes); ++block) {
    if (ComputeBlockChecksum(request_.chunk, chunk_.bytes, block) != chunk_.block_checksums[block])
      return true;
  }
  return false;
}

void ChunkUpload::ReleaseOverdueParts(Duration margin) {
  const TimePoint cutoff = environment_.GetTime() - 2 * scheduler_.GetLatestDelay() - margin;
  for (Part& part : parts_) {
    if (part.request_time <= cutoff) part.grant.Release();
  }
}

Duration ChunkUpload::GetBusyTime() const {
  if (IsQueued()) return 0s;
  return earlier_busy_time_ + (parts_.empty() ? 0s : environment_.GetTime() - busy_start_time_);
}

std::optional<TimePoint> ChunkUpload::GetWaitStartTime() const {
  if (parts_.empty()) return std::nullopt;
  return parts_.front().request_time + request_.max_wait_time.value_or(0s);
}

}  // namespace stripecache
