#include "client/write/upload_scheduler.h"

#include <algorithm>

#include "coding/checksum.h"

namespace stripecache {
namespace {

// Allows one part, also at the start, because many processes may share the buffer of a slow link.
constexpr uint64_t kMinWindowBytes = kBlockBytes / 2;
// Delays on loopback are waits for a core, which smaller parts would only lengthen.
constexpr uint64_t kMinLoopbackWindowBytes = 64 * kMiB;
constexpr uint64_t kMaxWindowBytes = 256 * kMiB;
constexpr uint64_t kPartsPerWindow = 16;
constexpr uint64_t kMaxPartBytes = 4 * kMiB;
// The window follows this delay. An idle TCP connection needs several round trips for one part.
constexpr Duration kTargetQueueDelay = 20ms;
constexpr int kTargetRoundTripCount = 5;

constexpr size_t kMaxStartedWriteCount = 256;
constexpr uint64_t kMessageBytesPerWrite = 4 * kKiB;
// A write that could send but has not for this long stops holding up the later ones.
constexpr Duration kInactivityTimeout = 500ms;

constexpr uint64_t kWasteDivisor = 64;
constexpr int64_t kMaxExcessWasteBytes = 16 * kMiB;
constexpr int64_t kWasteBytesPerFactor = 64 * kKiB;

}  // namespace

UploadScheduler::Entry::Entry(UploadScheduler& scheduler, Environment& environment,
                              uint64_t size_bytes)
    : scheduler_(scheduler),
      environment_(environment),
      position_(scheduler.entries_.emplace(scheduler.delivered_bytes_ + size_bytes, this)),
      unsent_bytes_(size_bytes) {}

UploadScheduler::Entry::~Entry() {
  scheduler_.entries_.erase(position_);
  RequestGrants();
}

void UploadScheduler::Entry::AwaitTurn(bool is_preparation, std::function<void()> step) {
  is_preparation_ = is_preparation;
  step_ = std::move(step);
  RequestGrants();
}

void UploadScheduler::Entry::SetSender(std::function<bool(uint64_t)> send_part) {
  send_part_ = std::move(send_part);
  std::erase(scheduler_.sending_entries_, this);
  if (send_part_) scheduler_.sending_entries_.push_back(this);
}

void UploadScheduler::Entry::RecordProgress() {
  ++progress_count_;
  ++scheduler_.progress_count_;
  active_time_ = environment_.GetTime();
}

uint64_t UploadScheduler::Entry::GetQueueProgress() const {
  if (step_ || (send_part_ && unsent_bytes_ > 0 && scheduler_.IsWindowFull())) {
    queue_progress_ = scheduler_.progress_count_ - progress_count_;
  }
  return queue_progress_;
}

UploadScheduler::Grant::Grant(Entry& entry, uint64_t size_bytes)
    : entry_(entry), size_bytes_(size_bytes) {
  entry_.scheduler_.outstanding_bytes_ += size_bytes;
}

void UploadScheduler::Grant::Release() {
  if (size_bytes_ == 0) return;
  entry_.scheduler_.outstanding_bytes_ -= std::exchange(size_bytes_, 0);
  entry_.RequestGrants();
}

UploadScheduler::UploadScheduler(bool is_loopback)
    : min_window_bytes_(is_loopback ? kMinLoopbackWindowBytes : kMinWindowBytes) {}

void UploadScheduler::RecordAcknowledgement(uint64_t size_bytes, TimePoint request_time,
                                            TimePoint now) {
  delivered_bytes_ += size_bytes;
  excess_waste_bytes_ =
      std::max(excess_waste_bytes_ - static_cast<int64_t>(size_bytes / kWasteDivisor),
               -kMaxExcessWasteBytes);
  latest_delivered_request_time_ = std::max(latest_delivered_request_time_, request_time);
  latest_delay_ = std::max<Duration>(now - request_time, 1us);
  // Over one window of acknowledgements, the size changes by the ratio of the two delays.
  const double ratio =
      ToSeconds(kTargetQueueDelay + kTargetRoundTripCount * round_trip_) / ToSeconds(latest_delay_);
  const double gain = std::clamp(ratio - 1, -0.5, window_full_time_ >= request_time ? 2.0 : 0.0);
  const double window = static_cast<double>(window_bytes_) + gain * static_cast<double>(size_bytes);
  window_bytes_ =
      std::clamp(static_cast<uint64_t>(std::max(window, 0.0)), min_window_bytes_, kMaxWindowBytes);
}

void UploadScheduler::RecordWaste(uint64_t size_bytes) {
  excess_waste_bytes_ =
      std::min(excess_waste_bytes_ + static_cast<int64_t>(size_bytes), kMaxExcessWasteBytes);
}

int64_t UploadScheduler::GetLatenessFactor() const {
  return 1 + std::max<int64_t>(excess_waste_bytes_, 0) / kWasteBytesPerFactor;
}

void UploadScheduler::ScheduleRun(Environment& environment) {
  if (entries_.empty() || std::exchange(is_run_scheduled_, true)) return;
  timer_ = environment.StartTimer(0s, [this, &environment] {
    is_run_scheduled_ = false;
    timer_ = environment.StartTimer(kInactivityTimeout / 2,
                                    [this, &environment] { ScheduleRun(environment); });
    RunEntries(environment.GetTime());
    if (IsWindowFull()) window_full_time_ = environment.GetTime();
  });
}

void UploadScheduler::SendParts(Entry& entry, TimePoint now) {
  const uint64_t part_bytes = std::clamp(
      window_bytes_ / kPartsPerWindow / kBlockBytes * kBlockBytes, kBlockBytes, kMaxPartBytes);
  while (entry.send_part_ && (IsWindowFull() || entry.send_part_(part_bytes))) {
    entry.active_time_ = now;
    if (IsWindowFull()) break;
  }
}

void UploadScheduler::RunEntries(TimePoint now) {
  uint64_t earlier_bytes = 0;
  uint64_t largest_earlier_bytes = 0;
  size_t count = 0;
  for (const auto& [priority, entry] : entries_) {
    if (++count > kMaxStartedWriteCount) break;
    if (entry->step_ &&
        earlier_bytes - (entry->is_preparation_ ? largest_earlier_bytes : 0) < 2 * window_bytes_) {
      entry->active_time_ = now;
      std::exchange(entry->step_, nullptr)();
    }
    SendParts(*entry, now);
    if (entry->step_ || now - entry->active_time_ < kInactivityTimeout + 2 * latest_delay_) {
      earlier_bytes += entry->unsent_bytes_ + kMessageBytesPerWrite;
      largest_earlier_bytes = std::max(largest_earlier_bytes, entry->unsent_bytes_);
    }
  }
  // Any number of smaller writes may have passed one that has started.
  for (Entry* entry : sending_entries_) SendParts(*entry, now);
}

}  // namespace stripecache
