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
                   queue.single_tickets_.empty()) {
  if (is_admitted_) {
    ++queue_.admitted_count_;
    return;
  }
  position_ = (is_in_batch_ ? queue_.batch_tickets_ : queue_.single_tickets_)
                  .emplace(queue_.round_ + batch_index, this);
  queue_.ScheduleAdmission();
}

AdmissionQueue::Ticket::~Ticket() {
  if (!is_admitted_) {
    (is_in_batch_ ? queue_.batch_tickets_ : queue_.single_tickets_).erase(position_);
    return;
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

AdmissionQueue::TicketMap* AdmissionQueue::ChooseNextTickets() {
  if (admitted_count_ == kCapacity) return nullptr;
  // Single calls that fill the capacity must not starve the batches.
  const bool is_batch_starved = admitted_count_ == kCapacity - 1 &&
                                admitted_batch_count_ < kMinBatchCapacity &&
                                !batch_tickets_.empty();
  if (!single_tickets_.empty() && !is_batch_starved) return &single_tickets_;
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
  while (TicketMap* tickets = ChooseNextTickets()) {
    const auto entry = tickets->extract(tickets->begin());
    Ticket& ticket = *entry.mapped();
    round_ = std::max(round_, entry.key());
    ticket.is_admitted_ = true;
    ++admitted_count_;
    if (ticket.is_in_batch_) ++admitted_batch_count_;
    std::exchange(ticket.on_admitted_, nullptr)();
  }
  is_admission_scheduled_ = false;
  if (!HasWaitingTickets() || added_batch_capacity_ >= kMaxBatchCapacity) return;
  // Calls that wait for an unavailable group must not hold up the rest of their batch.
  timer_ = environment_.StartTimer(kStallTimeout, [this] {
    if (!link_.HasBacklog()) added_batch_capacity_ += admitted_batch_count_;
    ScheduleAdmission();
  });
}

}  // namespace stripecache
