#include "client/scheduling/admission_queue.h"

#include <cmath>

namespace stripecache {
namespace {

constexpr size_t kCapacity = 1024;
constexpr size_t kMinBatchCapacity = 3;
constexpr size_t kMaxBatchCapacity = 256;
// A batch starts as many calls as the loop can handle in one round trip.
constexpr Duration kCpuTimePerCall = 200us;
constexpr Duration kStallTimeout = 10ms;
// By Little's law, an admitted call then takes this fraction of its deadline on average.
constexpr int kDeadlineDivisor = 8;

}  // namespace

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, uint32_t batch_index,
                               std::function<void()> on_admitted, TimePoint deadline)
    : queue_(queue),
      on_admitted_(std::move(on_admitted)),
      is_in_batch_(batch_index > 0),
      deadline_(is_in_batch_ ? TimePoint::max() : deadline) {
  is_admitted_ =
      !is_in_batch_ && queue.admitted_count_ < kCapacity && queue.single_tickets_.empty();
  uint64_t order = queue.round_ + batch_index;
  if (deadline_ != TimePoint::max()) {
    queue.deadline_window_ =
        std::max<Duration>((deadline - queue.environment_.GetTime()) / kDeadlineDivisor, 1us);
    is_admitted_ &= queue.IsWithinDeadlineCapacity();
    order = (TimePoint::max() - deadline).count();
  }
  if (is_admitted_) {
    ++queue_.admitted_count_;
    return;
  }
  position_ = GetWaitingTickets().emplace(order, this);
  queue_.ScheduleAdmission();
}

AdmissionQueue::TicketMap& AdmissionQueue::Ticket::GetWaitingTickets() {
  if (deadline_ != TimePoint::max()) return queue_.deadline_tickets_;
  return is_in_batch_ ? queue_.batch_tickets_ : queue_.single_tickets_;
}

AdmissionQueue::Ticket::~Ticket() {
  if (deadline_ != TimePoint::max()) {
    const TimePoint now = queue_.environment_.GetTime();
    const Duration limit = kDeadlineDivisor * queue_.deadline_window_;
    if (deadline_ - now < limit / 2)
      queue_.overload_end_time_ = now + std::min(limit, TimePoint::max() - now);
  }
  if (!is_admitted_) {
    GetWaitingTickets().erase(position_);
    return;
  }
  if (queue_.deadline_window_ > 0s && queue_.environment_.GetTime() < deadline_) {
    queue_.recent_call_count_ = queue_.GetRecentCallCount() + 1;
    queue_.last_end_time_ = queue_.environment_.GetTime();
  }
  --queue_.admitted_count_;
  if (is_in_batch_) {
    --queue_.admitted_batch_count_;
    if (!queue_.link_.HasBacklog()) ++queue_.added_batch_capacity_;
    if (!queue_.HasWaitingTickets() && queue_.admitted_batch_count_ == 0)
      queue_.added_batch_capacity_ = 0;
  }
  queue_.ScheduleAdmission();
}

double AdmissionQueue::GetRecentCallCount() const {
  return recent_call_count_ * std::exp(-ToSeconds(environment_.GetTime() - last_end_time_) /
                                       ToSeconds(deadline_window_));
}

bool AdmissionQueue::IsWithinDeadlineCapacity() const {
  return environment_.GetTime() >= overload_end_time_ ||
         admitted_count_ <= static_cast<size_t>(GetRecentCallCount());
}

AdmissionQueue::TicketMap* AdmissionQueue::ChooseNextTickets() {
  if (admitted_count_ == kCapacity) return nullptr;
  // Single calls that fill the capacity must not starve the batches.
  const bool is_batch_starved = admitted_count_ == kCapacity - 1 &&
                                admitted_batch_count_ < kMinBatchCapacity &&
                                !batch_tickets_.empty();
  if (!single_tickets_.empty() && !is_batch_starved) return &single_tickets_;
  if (!deadline_tickets_.empty() && !is_batch_starved &&
      (IsWithinDeadlineCapacity() || may_exceed_deadline_capacity_))
    return &deadline_tickets_;
  const size_t batch_capacity = kMinBatchCapacity + added_batch_capacity_ +
                                link_.GetWindow().GetRoundTripTime() / kCpuTimePerCall;
  const bool has_batch_capacity =
      admitted_batch_count_ < std::min(batch_capacity, kMaxBatchCapacity);
  return has_batch_capacity && !batch_tickets_.empty() ? &batch_tickets_ : nullptr;
}

void AdmissionQueue::ScheduleAdmission() {
  if (!HasWaitingTickets() || std::exchange(is_admission_scheduled_, true)) return;
  timer_ = environment_.StartTimer(0s, [this] { AdmitTickets(); });
}

void AdmissionQueue::AdmitTickets() {
  // A large window has no backlog while the requests wait in the nodes.
  may_exceed_deadline_capacity_ =
      !deadline_tickets_.empty() && !link_.HasBacklog() &&
      (link_.GetOutstandingBytes() == 0 ||
       admitted_count_ <= static_cast<size_t>(2 * GetRecentCallCount()) + 1);
  while (TicketMap* tickets = ChooseNextTickets()) {
    const auto entry = tickets->extract(tickets->begin());
    Ticket& ticket = *entry.mapped();
    if (tickets == &deadline_tickets_) {
      may_exceed_deadline_capacity_ = false;
    } else {
      round_ = std::max(round_, entry.key());
    }
    ticket.is_admitted_ = true;
    ++admitted_count_;
    if (ticket.is_in_batch_) ++admitted_batch_count_;
    std::exchange(ticket.on_admitted_, nullptr)();
  }
  is_admission_scheduled_ = false;
  if (!HasWaitingTickets() ||
      (added_batch_capacity_ >= kMaxBatchCapacity && deadline_tickets_.empty()))
    return;
  // Calls that wait for an unavailable group must not hold up the rest of their batch.
  timer_ = environment_.StartTimer(kStallTimeout, [this] {
    if (!link_.HasBacklog()) added_batch_capacity_ += admitted_batch_count_;
    ScheduleAdmission();
  });
}

}  // namespace stripecache
