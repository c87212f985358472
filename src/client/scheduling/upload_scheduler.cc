#include "client/scheduling/upload_scheduler.h"

#include <algorithm>

#include "common/work_priority.h"

namespace stripecache {
namespace {

// A write starts this long, plus two windows, before the link is free for it.
constexpr Duration kPreparationTime = 20ms;
constexpr uint64_t kMessageBytesPerWrite = 4 * kKiB;
// A write that could send but has not for this long stops holding up the later ones.
constexpr Duration kInactivityTimeout = 500ms;

constexpr uint64_t kWasteDivisor = 64;
constexpr int64_t kMaxExcessWasteBytes = 16 * kMiB;
constexpr int64_t kWasteBytesPerFactor = 64 * kKiB;

}  // namespace

UploadScheduler::Entry::Entry(UploadScheduler& scheduler, uint64_t size_bytes, uint64_t batch_bytes)
    : ScheduledTransfer(scheduler.link_.GetDeliveredBytes(), batch_bytes),
      scheduler_(scheduler),
      unsent_bytes_(size_bytes) {
  scheduler_.entries_.push_back(this);
}

UploadScheduler::Entry::~Entry() {
  std::erase(scheduler_.entries_, this);
  scheduler_.link_.RemoveTransfer(*this);
  scheduler_.ScheduleRun();
}

void UploadScheduler::Entry::ScheduleStep(bool is_preparation, std::function<void()> step) {
  is_preparation_ = is_preparation;
  step_ = std::move(step);
  scheduler_.ScheduleRun();
}

void UploadScheduler::Entry::RequestGrants() {
  if (send_part_) scheduler_.link_.EnqueueTransfer(*this);
  scheduler_.ScheduleRun();
}

void UploadScheduler::Entry::RecordProgress() {
  ++progress_count_;
  ++scheduler_.progress_count_;
  active_time_ = scheduler_.environment_.GetTime();
}

uint64_t UploadScheduler::Entry::GetQueueProgress() const {
  if (step_ || (unsent_bytes_ > 0 && LinkScheduler::IsQueued(*this))) {
    queue_progress_ =
        scheduler_.progress_count_ - progress_count_ + scheduler_.link_.GetDeliveredBytes();
  }
  return queue_progress_;
}

void UploadScheduler::Grant::Release() {
  if (grant_.GetSize() == 0) return;
  grant_.SetSize(0);
  entry_.RequestGrants();
}

void UploadScheduler::RecordRoundTrip(Duration duration, bool was_link_idle) {
  const TimePoint now = environment_.GetTime();
  link_.RecordReply(now - duration, now, was_link_idle);
}

void UploadScheduler::RecordAcknowledgement(uint64_t size_bytes, TimePoint request_time,
                                            TimePoint now) {
  excess_waste_bytes_ =
      std::max(excess_waste_bytes_ - static_cast<int64_t>(size_bytes / kWasteDivisor),
               -kMaxExcessWasteBytes);
  latest_delivered_request_time_ = std::max(latest_delivered_request_time_, request_time);
  latest_delay_ = std::max<Duration>(now - request_time, 1us);
  // The part's own time on the link is no queueing delay.
  const LinkWindow& window = link_.GetWindow();
  link_.RecordReply(
      std::min(request_time + window.GetTransferTime(size_bytes), now - window.GetRoundTripTime()),
      now);
  LinkScheduler::Grant(link_).SetSize(0, size_bytes);
}

void UploadScheduler::RecordWaste(uint64_t size_bytes) {
  excess_waste_bytes_ =
      std::min(excess_waste_bytes_ + static_cast<int64_t>(size_bytes), kMaxExcessWasteBytes);
}

int64_t UploadScheduler::GetLatenessFactor() const {
  return 1 + std::max<int64_t>(excess_waste_bytes_, 0) / kWasteBytesPerFactor;
}

void UploadScheduler::ScheduleRun() {
  if (std::exchange(is_run_scheduled_, true)) return;
  timer_ = environment_.StartTimer(0s, [this] {
    is_run_scheduled_ = false;
    link_.IssueGrants();
    if (std::ranges::any_of(entries_, [](const Entry* entry) { return entry->step_ != nullptr; })) {
      timer_ = environment_.StartTimer(kInactivityTimeout / 2, [this] { ScheduleRun(); });
      RunSteps();
    }
  });
}

void UploadScheduler::RunSteps() {
  const TimePoint now = environment_.GetTime();
  const LinkWindow& window = link_.GetWindow();
  const uint64_t max_earlier_bytes =
      2 * window.GetSize() + std::min(window.GetTransferSize(kPreparationTime), 64 * kMiB);
  // This runs after every acknowledgement, and usually needs only the few most urgent entries.
  std::vector<std::pair<uint64_t, size_t>> heap(entries_.size());  // The priority and the index.
  for (size_t index = 0; index < heap.size(); ++index)
    heap[index] = {link_.ComputePriority(*entries_[index]), index};
  std::ranges::make_heap(heap, std::greater());
  uint64_t earlier_bytes = 0;
  uint64_t largest_earlier_bytes = 0;
  for (; !heap.empty(); heap.pop_back()) {
    // Once no further write fits, the order of the rest has no effect.
    if (earlier_bytes - largest_earlier_bytes < max_earlier_bytes)
      std::ranges::pop_heap(heap, std::greater());
    Entry* const entry = entries_[heap.back().second];
    // The oldest write always starts, and then gets its share of the link.
    if (entry->step_ &&
        (earlier_bytes - (entry->is_preparation_ ? largest_earlier_bytes : 0) < max_earlier_bytes ||
         entry == entries_.front())) {
      entry->active_time_ = now;
      std::exchange(entry->step_, nullptr)();
    }
    if (LinkScheduler::IsQueued(*entry) && entry->unsent_bytes_ > 0) entry->active_time_ = now;
    if (entry->step_ || now - entry->active_time_ < kInactivityTimeout + 2 * latest_delay_) {
      earlier_bytes += entry->unsent_bytes_ + kMessageBytesPerWrite;
      largest_earlier_bytes = std::max(largest_earlier_bytes, entry->unsent_bytes_);
    }
  }
}

}  // namespace stripecache
