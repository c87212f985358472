#include "node/data/upload_queue.h"

#include <algorithm>

#include "node/data/upload_tracker.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

constexpr size_t kMaxWaiterCount = 4096;
constexpr Duration kMaxWaitTime = 1s;
constexpr Duration kStepInterval = 1ms;
constexpr Duration kExpiryInterval = 20ms;
// After this long without an admission, the first waiter takes the memory of later uploads.
constexpr Duration kPreemptionDelay = 200ms;
// After this long, no request waits, so that writers use spares at once.
constexpr Duration kStallTimeout = 3s;
// A node that has rejected a chunk gives no credit for this long.
constexpr Duration kPressureTimeout = 1s;

}  // namespace

UploadQueue::UploadQueue(NodeContext& context, UploadTracker& uploads,
                         PartialChunkTable& partial_chunks, ResumeFunction resume_upload)
    : context_(context),
      uploads_(uploads),
      partial_chunks_(partial_chunks),
      resume_upload_(std::move(resume_upload)) {}

UploadQueue::~UploadQueue() { context_.store.GetBudget().SetWaitingBytes(0); }

UploadQueue::Position UploadQueue::GetPosition(const UploadRequest& request) {
  return {request.chunk_bytes > kMaxUnclaimedChunkBytes,
          request.version,
          {request.chunk.stripe_id, request.key}};
}

Result<std::shared_ptr<ChunkBuffer>> UploadQueue::AllocateChunk(const UploadRequest& request) {
  // A client of release 0.3.1 cannot wait, so its turn would never come.
  if (!request.max_wait_time) return context_.memory.AllocateChunk(request.chunk_bytes);
  RETURN_IF_ERROR(context_.store.GetBudget().ValidateChunkSize(request.chunk_bytes));
  const TimePoint now = context_.environment.GetTime();
  Result<std::shared_ptr<ChunkBuffer>> buffer =
      !waiters_.empty() && waiters_.begin()->first < GetPosition(request)
          ? MakeError(StatusCode::kOverloaded, "{} uploads wait for memory", waiters_.size())
          : context_.memory.AllocateChunk(request.chunk_bytes);
  if (!buffer.IsOk()) {
    if (!rejection_time_ || now - *rejection_time_ >= kStallTimeout) progress_time_ = now;
    rejection_time_ = now;
  } else if (request.chunk_bytes > kMaxUnclaimedChunkBytes || waiters_.empty() ||
             !std::get<0>(waiters_.begin()->first)) {
    // Small chunks that overtake a large one do not bring its turn closer.
    ++admission_count_;
    progress_time_ = now;
  }
  return buffer;
}

bool UploadQueue::AddRequest(const UploadRequest& request,
                             const Responder<UploadRequest>& responder) {
  const TimePoint now = context_.environment.GetTime();
  if (request.max_wait_time.value_or(0s) <= 0s || now - progress_time_ >= kStallTimeout ||
      waiters_.size() >= kMaxWaiterCount) {
    return false;
  }
  const Position position = GetPosition(request);
  if (const auto previous = waiters_.find(position); previous != waiters_.end()) {
    if (previous->second.request.attempt > request.attempt) return false;
    previous->second.responder.SendError({StatusCode::kConflict, "the request was repeated"});
    EraseWaiter(previous);
  }
  const GroupIndex group = request.header.group;
  const Record record = context_.store.GetRecord(group, request.key);
  const uint64_t growth_bytes =
      SubtractSaturating(request.chunk_bytes, record.IsValue() ? record.stripe.GetChunkSize() : 0);
  waiters_.emplace(position, Waiter{request, responder, now, admission_count_, growth_bytes,
                                    uploads_.RegisterUpload(group, request.version)});
  context_.store.GetBudget().SetWaitingBytes(growth_bytes_ += growth_bytes);
  context_.environment.CountEvent("data.upload_queued");
  ScheduleStep();
  return true;
}

void UploadQueue::RemoveRequest(const PartialChunkTable::UploadId& id) {
  const auto waiter = std::ranges::find_if(
      waiters_, [&](const auto& entry) { return std::get<2>(entry.first) == id; });
  if (waiter == waiters_.end()) return;
  waiter->second.responder.SendError({StatusCode::kConflict, "the upload has ended"});
  EraseWaiter(waiter);
}

UploadQueue::WaiterMap::iterator UploadQueue::EraseWaiter(WaiterMap::iterator waiter) {
  context_.store.GetBudget().SetWaitingBytes(growth_bytes_ -= waiter->second.growth_bytes);
  return waiters_.erase(waiter);
}

// Each writer reports itself to one group in each kCreditLifetime. The count is thus the number of
// chunks that would arrive if every writer began a set at once.
uint64_t UploadQueue::GrantCredit(const ReserveRequest& request) {
  const TimePoint now = context_.environment.GetTime();
  if (request.reports_writer) writer_counts_.AddAmount(now, 1);
  if (rejection_time_ && now - *rejection_time_ < kPressureTimeout) return 0;
  const double writer_count = writer_counts_.GetTotalsSince(now - kCreditLifetime).sum;
  return context_.store.GetBudget().GetAllocatableBytes() /
         std::max<uint64_t>(static_cast<uint64_t>(writer_count), 1);
}

void UploadQueue::ScheduleStep() {
  if (timer_ || waiters_.empty()) return;
  const Duration blocked_time = context_.environment.GetTime() - progress_time_;
  timer_ = context_.environment.StartTimer(
      std::clamp(blocked_time / 8, kStepInterval, kExpiryInterval), [this] {
        timer_.reset();
        AdmitWaiters();
        AnswerExpiredWaiters();
        ScheduleStep();
      });
}

void UploadQueue::AdmitWaiters() {
  constexpr Duration kAdmissionCost = 10us;
  for (WorkBudget budget; !waiters_.empty() && !budget.IsExhausted();) {
    const auto first = waiters_.begin();
    const UploadRequest& request = first->second.request;
    budget.AddCost(kAdmissionCost);
    if (!first->second.responder.IsConnected() ||
        resume_upload_(request, first->second.responder)) {
      EraseWaiter(first);
      continue;
    }
    // While there is room for uploads, eviction will free the memory.
    if (context_.environment.GetTime() - progress_time_ < kPreemptionDelay ||
        context_.store.GetBudget().CheckRoomForUpload(request.chunk_bytes, 0).IsOk() ||
        !partial_chunks_.RemoveIdleChunkAbove(request.version)) {
      return;
    }
    context_.environment.CountEvent("data.upload_preempted");
  }
}

void UploadQueue::AnswerExpiredWaiters() {
  const TimePoint now = context_.environment.GetTime();
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kExpiryInterval;
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    const Waiter& waiter = entry->second;
    if (now - waiter.start_time <
        std::min(waiter.request.max_wait_time.value_or(0s), kMaxWaitTime)) {
      ++entry;
      continue;
    }
    if (waiter.admission_count != admission_count_) {
      waiter.responder.SendReply({.is_incomplete = true, .is_queued = true});
    } else {
      waiter.responder.SendError(MakeError(StatusCode::kOverloaded,
                                           "the node has no free memory for a chunk of {} bytes",
                                           waiter.request.chunk_bytes));
    }
    entry = EraseWaiter(entry);
  }
}

}  // namespace stripecache
