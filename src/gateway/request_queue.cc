#include "gateway/request_queue.h"

namespace stripecache {
namespace {

// With less unread input than this, the peer is rarely blocked in a send. It can be, because the
// kernel reopens the receive window only when a whole packet has been read.
constexpr size_t kMinBlockingInputBytes = 2 * kSmallRequestBytes;
// After this long, any input is queued, and a connection without input gives up its slot.
constexpr Duration kIdleTimeout = 250ms;
// A peer that has accepted no output for this long does not read while it sends.
constexpr Duration kFullQueueTimeout = 2s;
// An upper bound on the memory of a queued request besides its arguments.
constexpr size_t kEntryOverheadBytes = 256;

}  // namespace

RequestQueue::RequestQueue(GatewayContext& gateway, const ConnectionToken& token,
                           BudgetAccount& memory, SocketStream& stream)
    : gateway_(gateway), token_(token), memory_(memory), stream_(stream) {
  stream_.SetBlockedOutputCallback(
      [this](Duration blocked_time) { return QueueRequests(blocked_time); });
}

Result<RespRequest> RequestQueue::TakeRequest() {
  if (!has_slot_ || stream_.GetPendingInputBytes() < kMinBlockingInputBytes) ReleaseSlot();
  if (entries_.empty()) {
    ReleaseSlot();
    RETURN_IF_ERROR(stream_.WaitForRequest());
    return ParseRequest(stream_, token_.FindPeer() ? &memory_ : nullptr,
                        gateway_.options.stall_timeout);
  }
  Result<RespRequest> request = entries_.front().request;
  if (--entries_.front().repeat_count == 0) {
    entries_.pop_front();
    if (request.IsOk()) queued_bytes_ -= request->memory_bytes + kEntryOverheadBytes;
  }
  return request;
}

void RequestQueue::ReleaseIdleSlot() {
  if (has_requested_slot_ && stream_.GetInputIdleTime() >= kIdleTimeout &&
      stream_.GetPendingInputBytes() == 0) {
    ReleaseSlot();
  }
}

bool RequestQueue::QueueRequests(Duration blocked_time) {
  const uint64_t limit_bytes = gateway_.budget.GetLimitBytes() / (2 * PipelineSlots::kSlotCount);
  const size_t min_input_bytes = blocked_time < kIdleTimeout ? kMinBlockingInputBytes : 1;
  bool has_progressed = false;
  while (entries_.empty() || entries_.back().request.IsOk()) {
    if (stream_.GetPendingInputBytes() < min_input_bytes || !stream_.IsOutputBlocked() ||
        !token_.FindPeer())
      return has_progressed;
    has_requested_slot_ = true;
    has_slot_ = has_slot_ || gateway_.pipeline_slots.RequestSlot(this);
    // The peer is not the cause of a wait for a slot, so that is not a stall.
    if (!has_slot_) return true;
    const bool is_full = queued_bytes_ >= limit_bytes;
    if (is_full && blocked_time < kFullQueueTimeout) return has_progressed;
    has_progressed = true;
    Result<RespRequest> request =
        ParseRequest(stream_, &memory_, is_full ? 0s : gateway_.options.stall_timeout);
    if (request.IsOk() && is_full) {
      RejectRequest(*std::move(request), limit_bytes);
      continue;
    }
    if (request.IsOk()) queued_bytes_ += request->memory_bytes + kEntryOverheadBytes;
    entries_.push_back({std::move(request)});
  }
  // The input has failed, possibly by a stall, which must not restart the stall timeout.
  ReleaseSlot();
  return false;
}

// Consecutive rejected requests share an entry, which has the net effect of their guards.
void RequestQueue::RejectRequest(RespRequest request, uint64_t limit_bytes) {
  if (request.rejection.IsOk() && request.arguments.empty()) return;
  if (!entries_.empty() && entries_.back().is_beyond_limit) {
    SessionGuards& guards = entries_.back().request->guards;
    if (request.guards.is_in_transaction)
      guards.is_in_transaction = request.guards.is_in_transaction;
    guards.has_select |= request.guards.has_select;
    ++entries_.back().repeat_count;
    return;
  }
  request.Reject(MakeError(StatusCode::kOverloaded,
                           "the command was not executed: its pipeline exceeds {} bytes, a quarter "
                           "of what the gateway's --memory leaves for values",
                           limit_bytes));
  queued_bytes_ += kEntryOverheadBytes;
  entries_.push_back({std::move(request), /*is_beyond_limit=*/true});
}

void RequestQueue::ReleaseSlot() {
  has_slot_ = false;
  if (std::exchange(has_requested_slot_, false)) gateway_.pipeline_slots.ReleaseSlot(this);
}

}  // namespace stripecache
