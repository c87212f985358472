#include "client/scheduling/link_scheduler.h"

#include <algorithm>

#include "coding/checksum.h"
#include "common/work_priority.h"

namespace stripecache {
namespace {

constexpr Duration kMinSilenceMargin = 500us;
constexpr double kMaxMarginFactor = 32;
// Congestion raises both the margin and its factor. Their product would let a paused node delay a
// get for a second, so the factor adds at most this much, or doubles the margin.
constexpr Duration kMaxAddedMargin = 50ms;
// The oldest transfer gets its share once it has waited for this much.
constexpr uint64_t kMinStarvationBytes = 8 * kMiB;

// A process renews its slot in the time of one request, within these limits. The others stop
// waiting for it when it has missed a few renewals.
constexpr Duration kMinRenewalInterval = 1ms;
constexpr int kRenewalsPerLifetime = 3;
constexpr Duration kMinCheckDelay = 100us;
// Whatever the table says, a process may send one request in the time of this many.
constexpr int kRequestsPerMinimumShare = 256;
// The minimum shares of many processes add up to this fraction of the link.
constexpr int kMinimumShareDivisor = 32;
// That of one block on the slowest supported link, with a margin.
constexpr Duration kMaxRequestTime = 20ms;
// A process that starts a transfer takes over what another has learned within this time.
constexpr Duration kAllowanceLifetime = 10s;

// A transfer that has the host's link to itself doubles its requests, from the first size to the
// second. With fewer than three at once, the link would idle whenever a sender is slow.
constexpr uint64_t kMinDoubledRequestBytes = 256 * kKiB;
constexpr uint64_t kLoneRequestBytes = 512 * kKiB;
constexpr uint64_t kLoneRequestCount = 3;
// A get that arrives waits longer for such requests, so it ends them for this long.
constexpr Duration kCompetitionLifetime = 1s;

}  // namespace

void LinkScheduler::Grant::SetSize(uint64_t size_bytes, uint64_t delivered_bytes) {
  if (size_bytes == size_bytes_ && delivered_bytes == 0) return;
  const TimePoint now = scheduler_.environment_.GetTime();
  scheduler_.RecordDelivery(now, delivered_bytes);
  scheduler_.outstanding_bytes_ += size_bytes;
  scheduler_.outstanding_bytes_ -= std::exchange(size_bytes_, size_bytes);
  scheduler_.PublishState(now);
}

LinkScheduler::LinkScheduler(Environment& environment, LinkTable* table,
                             std::optional<uint64_t> fixed_window_bytes,
                             const LinkScheduler* opposite)
    : environment_(environment),
      opposite_(opposite),
      window_(fixed_window_bytes, opposite != nullptr) {
  if (table != nullptr) share_.emplace(*table);
}

void LinkScheduler::RecordDelivery(TimePoint now, uint64_t own_bytes) {
  const Duration elapsed_time = std::max<Duration>(now - measured_until_, 0s);
  const uint64_t other_bytes = share_ ? share_->ExchangeDeliveredBytes(own_bytes, elapsed_time) : 0;
  if (other_bytes > 0) other_progress_time_ = now;
  if (own_bytes > 0) own_progress_time_ = now;
  const uint64_t size_bytes = own_bytes + (is_active_ ? other_bytes : 0);
  if (is_active_) {
    if (share_ && share_->HasUnqueuedReplySince(measured_until_, now))
      window_.RecordUnqueuedReply();
    window_.RecordDelivery(size_bytes, elapsed_time);
    if (share_ && own_bytes > 0) share_->PublishAllowance(now, window_.GetAllowance());
  }
  delivered_bytes_ += size_bytes;
  measured_until_ = std::max(measured_until_, now);
}

void LinkScheduler::PublishState(TimePoint now) {
  if (!is_active_) {
    wait_start_time_ = other_progress_time_ = now;
    if (const auto allowance =
            share_ ? share_->ReadAllowance(now - kAllowanceLifetime, now) : std::nullopt)
      window_.SetAllowance(*allowance);
  }
  is_active_ = outstanding_bytes_ > 0 || !queue_.empty();
  if (!share_) return;
  if (!is_active_) return share_->ReleaseSlot();
  const Duration interval =
      std::clamp(std::max(window_.GetTransferTime(kBlockBytes), window_.GetRoundTripTime() / 8),
                 kMinRenewalInterval, LinkShare::kMaxLifetime / kRenewalsPerLifetime);
  share_->PublishState(now, kRenewalsPerLifetime * interval, outstanding_bytes_, demand_);
  ScheduleCheck(now, interval);
}

void LinkScheduler::ScheduleCheck(TimePoint now, Duration delay) {
  if (check_time_ && *check_time_ - now <= delay) return;
  check_time_ = now + delay;
  check_timer_ = environment_.StartTimer(delay, [this] {
    check_time_.reset();
    IssueGrants();
  });
}

LinkShare::Competition LinkScheduler::ReadCompetition(uint64_t priority) const {
  return share_ ? share_->ReadCompetition(environment_.GetTime(), priority)
                : LinkShare::Competition();
}

uint64_t LinkScheduler::GetWindowSize() const {
  const uint64_t size_bytes = window_.GetSize();
  if (opposite_ == nullptr || opposite_->IsLinkIdle()) return size_bytes;
  // The downlink's queue has to outlast the wait of its next request in this one, which
  // therefore gets no allowance.
  const uint64_t path_bytes =
      std::min(size_bytes, window_.GetTransferSize(window_.GetRoundTripTime()));
  return path_bytes + std::min(size_bytes - path_bytes, window_.GetMaxQueueSize()) / 2;
}

// A new get is usually shorter than the transfers in progress, so it may exceed the window a
// little.
uint64_t LinkScheduler::GrantPrefix(Grant& grant, uint64_t max_bytes) {
  const uint64_t window_bytes = GetWindowSize();
  const uint64_t burst_bytes = std::min(window_bytes, window_.GetMaxQueueSize());
  const uint64_t probable_bytes = large_value_bytes_.value_or(window_bytes);
  const uint64_t host_bytes = outstanding_bytes_ + ReadCompetition(0).outstanding_bytes;
  uint64_t size_bytes = std::min({window_bytes, burst_bytes + burst_bytes / 2, max_bytes});
  if (host_bytes > 0) {
    RecordCompetition();
    const uint64_t limit_bytes = std::max(window_bytes + burst_bytes / 2, host_bytes);
    size_bytes = std::min({size_bytes, burst_bytes, limit_bytes - host_bytes, 2 * probable_bytes});
  }
  grant.SetSize(std::min(size_bytes, probable_bytes));
  // No window could fill the first round trip, so counting it would understate the link's rate.
  if (host_bytes == 0) measured_until_ = environment_.GetTime() + window_.GetRoundTripTime();
  return size_bytes;
}

void LinkScheduler::RecordCompetition() {
  competition_time_ = environment_.GetTime();
  if (share_) share_->PublishCompetition(*competition_time_);
}

// The last requests stay small, so that a late one is noticed and replaced as soon as otherwise.
bool LinkScheduler::MayUseLoneRequests(TimePoint now, uint64_t request_bytes) {
  if (opposite_ != nullptr || request_bytes < kMinDoubledRequestBytes ||
      request_bytes >= kLoneRequestBytes || window_.IsLongPath())
    return false;
  const TimePoint start_time = now - kCompetitionLifetime;
  if ((competition_time_ && *competition_time_ > start_time) ||
      (share_ && share_->HasCompetitionSince(start_time, now)))
    return false;
  if (queue_.size() > 1 || ReadCompetition(0).process_count > 0) {
    RecordCompetition();
    return false;
  }
  return queue_.front().transfer->GetUnrequestedBytes() >= kLoneRequestCount * kLoneRequestBytes;
}

void LinkScheduler::RecordValueSize(uint64_t size_bytes) {
  large_value_bytes_ = std::max(size_bytes, large_value_bytes_.value_or(0) / 32 * 31);
}

void LinkScheduler::EnqueueTransfer(ScheduledTransfer& transfer) {
  if (!transfer.queue_index_) {
    transfer.queue_index_ = queue_.size();
    queue_.emplace_back();
  }
  QueueEntry& entry = queue_[*transfer.queue_index_];
  entry = MakeEntry(transfer);
  entry.transfer = &transfer;
}

void LinkScheduler::RemoveTransfer(ScheduledTransfer& transfer) {
  if (!transfer.queue_index_) return;
  queue_.back().transfer->queue_index_ = transfer.queue_index_;
  queue_[*std::exchange(transfer.queue_index_, std::nullopt)] = queue_.back();
  queue_.pop_back();
}

uint64_t LinkScheduler::ComputePriority(const QueueEntry& entry) const {
  return ComputeWorkPriority(entry.call_bytes, delivered_bytes_ - entry.arrival_position);
}

const LinkScheduler::QueueEntry& LinkScheduler::FindMostUrgentEntry() const {
  const QueueEntry* most_urgent = &queue_.front();
  uint64_t min_priority = UINT64_MAX;
  for (const QueueEntry& entry : queue_) {
    // This bound needs no division, and excludes most of a long queue.
    if (ComputeWorkPriority(entry.call_bytes, UINT64_MAX) >= min_priority) continue;
    if (const uint64_t priority = ComputePriority(entry); priority < min_priority) {
      min_priority = priority;
      most_urgent = &entry;
    }
  }
  return *most_urgent;
}

bool LinkScheduler::MayExceedWindow(TimePoint now, const LinkShare::Competition& competition,
                                    Duration request_time) const {
  const Duration wait_time = now - wait_start_time_;
  const Duration window_time =
      LinkWindow::kMinRequestCount * request_time + window_.GetRoundTripTime();
  // A less urgent process keeps the window full if it takes this one for stalled.
  if (competition.more_urgent_bytes == 0 && outstanding_bytes_ == 0 && wait_time >= window_time)
    return true;
  // Processes that claim the link but receive nothing are stuck, or wait for a cluster that is. All
  // waiting processes notice that together, so each first tries one request.
  if (now - other_progress_time_ >=
          std::max(window_time * 3 / 2, kRenewalsPerLifetime * kMinRenewalInterval) &&
      (outstanding_bytes_ == 0 || own_progress_time_ > other_progress_time_)) {
    return true;
  }
  const int request_count =
      std::max(kRequestsPerMinimumShare, kMinimumShareDivisor * competition.process_count);
  return wait_time >=
         std::min(request_count * request_time, kRequestsPerMinimumShare * kMaxRequestTime);
}

Duration LinkScheduler::ComputeGrantDelay(TimePoint now, uint64_t window_bytes,
                                          uint64_t request_bytes, uint64_t priority) {
  const uint64_t limit_bytes = window_bytes + kBlockBytes;
  if (outstanding_bytes_ + request_bytes >= limit_bytes) {
    window_.RecordFullWindow();
    return Duration::max();
  }
  // Distant senders add bursts of their own.
  const Duration burst_time =
      window_.GetPacingTime(window_.IsLongPath() ? request_bytes : window_.GetMaxQueueSize());
  if (paced_until_ > now + burst_time)
    return std::max(paced_until_ - now - burst_time, kMinCheckDelay);
  const LinkShare::Competition competition = ReadCompetition(priority);
  window_.RecordProcessCount(competition.process_count + 1);
  const uint64_t other_bytes = competition.outstanding_bytes + competition.more_urgent_bytes;
  const uint64_t total_bytes = outstanding_bytes_ + request_bytes + other_bytes;
  if (other_bytes == 0) other_progress_time_ = now;
  if (total_bytes - competition.more_urgent_bytes >= limit_bytes) window_.RecordFullWindow();
  const Duration request_time = std::min(window_.GetTransferTime(request_bytes), kMaxRequestTime);
  // The pace is the host's, and the more urgent bytes come first in it.
  const Duration pacing_delay = share_ && window_.IsLongPath() && other_bytes > 0
                                    ? share_->ReadPacingTime(now, window_.GetRoundTripTime()) -
                                          burst_time +
                                          (competition.more_urgent_bytes > 0 ? burst_time : 0s)
                                    : 0s;
  if ((total_bytes < limit_bytes && pacing_delay <= 0s) ||
      MayExceedWindow(now, competition, request_time > 0s ? request_time : kMaxRequestTime)) {
    return 0s;
  }
  if (total_bytes < limit_bytes)
    return std::max(pacing_delay + window_.GetPacingTime(competition.more_urgent_bytes),
                    kMinCheckDelay);
  // Each process estimates when the bytes ahead of it will have arrived. A wakeup by the previous
  // one gained nothing; see journal/host-schedule.md.
  return std::max(
      window_.GetTransferTime(total_bytes - limit_bytes),
      request_time > 0s ? std::max(request_time / 4, kMinCheckDelay) : kMinRenewalInterval);
}

// On a long path the window exceeds any switch's buffer, so its requests spread over a round trip.
void LinkScheduler::RecordGrant(TimePoint now, uint64_t size_bytes) {
  ++grant_count_;
  wait_start_time_ = now;
  const Duration pacing_time = window_.GetPacingTime(size_bytes);
  paced_until_ = std::max(paced_until_, now) + pacing_time;
  if (share_ && window_.IsLongPath())
    share_->AddPacingTime(now, pacing_time, window_.GetRoundTripTime());
}

void LinkScheduler::IssueGrants() {
  if (queue_.empty() && !is_active_) return;
  const TimePoint now = environment_.GetTime();
  RecordDelivery(now, 0);
  demand_ = {};
  const uint64_t shared_window_bytes = GetWindowSize();
  while (!queue_.empty()) {
    window_.RecordBacklog();
    uint64_t window_bytes = shared_window_bytes;
    uint64_t request_bytes = window_.GetRequestSize(window_bytes);
    if (MayUseLoneRequests(now, request_bytes)) {
      window_bytes += (kLoneRequestCount - 1) * (kLoneRequestBytes - request_bytes);
      request_bytes = kLoneRequestBytes;
    }
    const QueueEntry& most_urgent = FindMostUrgentEntry();
    const uint64_t priority = ComputePriority(most_urgent);
    if (const Duration delay = ComputeGrantDelay(now, window_bytes, request_bytes, priority);
        delay > 0s) {
      demand_ = {priority, most_urgent.transfer->GetUnrequestedBytes()};
      backlog_start_time_ = std::min(backlog_start_time_, now);
      if (delay != Duration::max()) ScheduleCheck(now, delay);
      break;
    }
    const QueueEntry* entry = &most_urgent;
    if (IsStepOfOldestWork(grant_count_)) {
      const QueueEntry& oldest =
          *std::ranges::min_element(queue_, {}, &QueueEntry::arrival_position);
      if (delivered_bytes_ - oldest.arrival_position >= kMinStarvationBytes) entry = &oldest;
    }
    ScheduledTransfer& transfer = *entry->transfer;
    const uint64_t previous_bytes = outstanding_bytes_;
    if (transfer.SendNextRequest(request_bytes)) {
      RecordGrant(now, outstanding_bytes_ - std::min(previous_bytes, outstanding_bytes_));
      transfer.GetUnrequestedBytes() > 0 ? EnqueueTransfer(transfer) : RemoveTransfer(transfer);
    } else {
      RemoveTransfer(transfer);
    }
  }
  if (queue_.empty()) backlog_start_time_ = TimePoint::max();
  PublishState(now);
}

void LinkScheduler::RecordReply(TimePoint request_time, TimePoint now, bool is_idle_round_trip) {
  const Duration delay = now - request_time;
  is_idle_round_trip ? window_.RecordIdleRoundTrip(delay) : window_.RecordReplyDelay(delay);
  if (opposite_ == nullptr && request_time > backlog_start_time_)
    window_.RecordBackloggedReply(delay);
  if (window_.IsUnqueuedDelay(delay)) {
    window_.RecordUnqueuedReply();
    if (share_) share_->PublishUnqueuedReply(now);
  }
  if (request_time < latest_answered_request_time_) return;
  latest_answered_request_time_ = request_time;
  latest_reply_delay_ = delay;
}

// TCP repairs a lost packet within about two round trips, queueing included.
Duration LinkScheduler::GetSilenceMargin(Duration reply_timeout) const {
  const Duration queue_delay = latest_reply_delay_ - window_.GetRoundTripTime();
  const Duration margin = std::max({reply_timeout, 3 * queue_delay, kMinSilenceMargin});
  return std::min(std::chrono::duration_cast<Duration>(margin_factor_ * margin),
                  margin + std::max(margin, kMaxAddedMargin));
}

void LinkScheduler::RecordRequestOutcome(bool is_late) {
  margin_factor_ = std::clamp(margin_factor_ * (is_late ? 1.25 : 0.9966), 1.0, kMaxMarginFactor);
}

}  // namespace stripecache
