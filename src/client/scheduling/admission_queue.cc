#include "client/scheduling/admission_queue.h"

namespace stripecache {
namespace {

constexpr size_t kCapacity = 1024;
constexpr size_t kMinBatchCapacity = 3;
constexpr size_t kMaxBatchCapacity = 256;
// A batch starts as many calls as the loop can handle in one round trip.
constexpr Duration kCpuTimePerCall = 200us;
constexpr Duration kStallTimeout = 10ms;

}  // namespace

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, uint32_t batch_index,
                               std::function<void()> on_admitted)
    : queue_(queue),
      on_admitted_(std::move(on_admitted)),
      is_in_batch_(batch_index > 0),
      is_admitted_(!is_in_batch_ && queue.admitted_count_ < kCapacity &&
                   !queue.waiting_tickets_.contains(0)) {
  if (is_admitted_) {
    ++queue_.admitted_count_;
    return;
  }
  position_ = queue_.waiting_tickets_.emplace(batch_index, this);
  queue_.ScheduleAdmission();
}

AdmissionQueue::Ticket::~Ticket() {
  if (!is_admitted_) {
    queue_.waiting_tickets_.erase(position_);
    return;
  }
  --queue_.admitted_count_;
  if (is_in_batch_) {
    --queue_.admitted_batch_count_;
    if (!queue_.link_.HasBacklog()) ++queue_.added_batch_capacity_;
    if (queue_.waiting_tickets_.empty() && queue_.admitted_batch_count_ == 0)
      queue_.added_batch_capacity_ = 0;
  }
  queue_.ScheduleAdmission();
}

bool AdmissionQueue::CanAdmitNextTicket() const {
  if (waiting_tickets_.empty() || admitted_count_ == kCapacity) return false;
  const size_t batch_capacity = kMinBatchCapacity + added_batch_capacity_ +
                                link_.GetWindow().GetRoundTripTime() / kCpuTimePerCall;
  return waiting_tickets_.begin()->first == 0 ||
         admitted_batch_count_ < std::min(batch_capacity, kMaxBatchCapacity);
}

void AdmissionQueue::ScheduleAdmission() {
  if (waiting_tickets_.empty() || std::exchange(is_admission_scheduled_, true)) return;
  timer_ = environment_.StartTimer(0s, [this] { AdmitTickets(); });
}

void AdmissionQueue::AdmitTickets() {
  while (CanAdmitNextTicket()) {
    Ticket& ticket = *waiting_tickets_.extract(waiting_tickets_.begin()).mapped();
    ticket.is_admitted_ = true;
    ++admitted_count_;
    if (ticket.is_in_batch_) ++admitted_batch_count_;
    std::exchange(ticket.on_admitted_, nullptr)();
  }
  is_admission_scheduled_ = false;
  if (waiting_tickets_.empty() || added_batch_capacity_ >= kMaxBatchCapacity) return;
  // Calls that wait for an unavailable group must not hold up the rest of their batch.
  timer_ = environment_.StartTimer(kStallTimeout, [this] {
    if (!link_.HasBacklog()) added_batch_capacity_ += admitted_batch_count_;
    ScheduleAdmission();
  });
}

}  // namespace stripecache
