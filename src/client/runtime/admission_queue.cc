#include "client/runtime/admission_queue.h"

namespace stripecache {

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, Environment& environment, uint64_t weight,
                               std::function<void()> on_admitted)
    : queue_(queue),
      environment_(environment),
      weight_(weight),
      on_admitted_(std::move(on_admitted)) {
  auto& waiting = queue_.waiting_tickets_;
  if (!waiting.empty() || !TryAdmission()) position_ = waiting.insert(waiting.end(), this);
}

AdmissionQueue::Ticket::~Ticket() {
  auto& waiting = queue_.waiting_tickets_;
  if (is_admitted_) {
    queue_.admitted_weight_ -= weight_;
  } else {
    waiting.erase(position_);
  }
  for (; !waiting.empty() && waiting.front()->TryAdmission(); waiting.pop_front()) {
    Ticket& next = *waiting.front();
    next.timer_ = environment_.StartTimer(0s, std::move(next.on_admitted_));
  }
}

bool AdmissionQueue::Ticket::TryAdmission() {
  uint64_t& admitted_weight = queue_.admitted_weight_;
  is_admitted_ = admitted_weight == 0 || admitted_weight + weight_ <= queue_.capacity_;
  if (is_admitted_) admitted_weight += weight_;
  return is_admitted_;
}

}  // namespace stripecache
