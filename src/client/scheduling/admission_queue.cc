#include "client/scheduling/admission_queue.h"

namespace stripecache {
namespace {

// Their requests take about a millisecond to send, after which the loop serves its other calls.
constexpr int kMaxAdmissionsPerCallback = 16;

}  // namespace

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, uint32_t batch_index,
                               std::function<void()> on_admitted)
    : queue_(queue),
      on_admitted_(std::move(on_admitted)),
      is_admitted_(batch_index == 0 && queue.admitted_count_ < queue.capacity_ &&
                   !queue.waiting_tickets_.contains(0)) {
  if (is_admitted_) {
    ++queue_.admitted_count_;
    return;
  }
  position_ = queue_.waiting_tickets_.emplace(batch_index, this);
  queue_.ScheduleAdmission();
}

AdmissionQueue::Ticket::~Ticket() {
  if (is_admitted_) {
    --queue_.admitted_count_;
    queue_.ScheduleAdmission();
  } else {
    queue_.waiting_tickets_.erase(position_);
  }
}

bool AdmissionQueue::CanAdmitNextTicket() const {
  return !waiting_tickets_.empty() &&
         admitted_count_ < (waiting_tickets_.begin()->first == 0 ? capacity_ : batch_capacity_);
}

void AdmissionQueue::ScheduleAdmission() {
  if (!CanAdmitNextTicket() || std::exchange(is_admission_scheduled_, true)) return;
  timer_ = environment_.StartTimer(0s, [this] { AdmitTickets(); });
}

void AdmissionQueue::AdmitTickets() {
  for (int count = 0; count < kMaxAdmissionsPerCallback && CanAdmitNextTicket(); ++count) {
    Ticket& ticket = *waiting_tickets_.extract(waiting_tickets_.begin()).mapped();
    ticket.is_admitted_ = true;
    ++admitted_count_;
    std::exchange(ticket.on_admitted_, nullptr)();
  }
  is_admission_scheduled_ = false;
  ScheduleAdmission();
}

}  // namespace stripecache
