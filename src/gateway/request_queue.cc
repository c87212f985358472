#include "gateway/request_queue.h"

namespace stripecache {
namespace {

// With less unread input than this, the peer is not blocked in a send.
constexpr size_t kMinBlockingInputBytes = 2 * kSmallRequestBytes;
// A peer that has accepted no output for this long does not read while it sends.
constexpr Duration kFullQueueTimeout = 2s;
// An upper bound on the memory of a queued request besides its arguments.
constexpr size_t kEntryOverheadBytes = 256;

}  // namespace

void RequestQueue::EnableLargeRequests() {
  budget_ = &gateway_.budget;
  stream_.SetBlockedOutputCallback(
      [this](Duration blocked_time) { return QueueRequests(blocked_time); });
}

Result<RespRequest> RequestQueue::TakeRequest() {
  if (has_slot_ && stream_.GetPendingInputBytes() < kMinBlockingInputBytes) ReleaseSlot();
  if (entries_.empty()) {
    ReleaseSlot();
    RETURN_IF_ERROR(stream_.WaitForRequest());
    return ParseRequest(stream_, budget_, gateway_.options.stall_timeout);
  }
  Result<RespRequest> request = entries_.front().request;
  if (--entries_.front().repeat_count == 0) {
    entries_.pop_front();
    if (request.IsOk()) queued_bytes_ -= request->memory_bytes + kEntryOverheadBytes;
  }
  return request;
}

bool RequestQueue::QueueRequests(Duration blocked_time) {
  const uint64_t limit_bytes = budget_->GetLimitBytes() / (2 * kPipelineSlotCount);
  bool has_progressed = false;
  while ((entries_.empty() || entries_.back().request.IsOk()) &&
         stream_.GetPendingInputBytes() >= kMinBlockingInputBytes && !stream_.IsWritable()) {
    has_slot_ = has_slot_ || gateway_.pipeline_slots.try_acquire();
    // The peer is not the cause of a wait for a slot, so that is not a stall.
    if (!has_slot_) return true;
    const bool is_full = queued_bytes_ >= limit_bytes;
    if (is_full && blocked_time < kFullQueueTimeout) break;
    has_progressed = true;
    Result<RespRequest> request =
        ParseRequest(stream_, budget_, is_full ? 0s : gateway_.options.stall_timeout);
    if (request.IsOk() && is_full) {
      if (entries_.back().request->rejection.GetCode() == StatusCode::kOverloaded) {
        ++entries_.back().repeat_count;
        continue;
      }
      *request = {.rejection =
                      MakeError(StatusCode::kOverloaded,
                                "the command was not executed: its pipeline exceeds {} "
                                "bytes, a quarter of what the gateway's --memory leaves for values",
                                limit_bytes)};
    }
    if (request.IsOk()) queued_bytes_ += request->memory_bytes + kEntryOverheadBytes;
    entries_.push_back({std::move(request)});
  }
  return has_progressed;
}

void RequestQueue::ReleaseSlot() {
  if (std::exchange(has_slot_, false)) gateway_.pipeline_slots.release();
}

}  // namespace stripecache
