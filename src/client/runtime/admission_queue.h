// Limits how much work of one kind a client has in progress. The rest waits in arrival order.
#pragma once

#include <cstdint>
#include <functional>
#include <list>

#include "net/environment.h"

namespace stripecache {

class AdmissionQueue {
 public:
  // A position in the queue, and after admission a share of its capacity. Destruction frees either.
  class Ticket {
   public:
    // Unless the ticket is admitted at once, `on_admitted` runs later as a callback. A `weight`
    // above the capacity is admitted alone.
    Ticket(AdmissionQueue& queue, Environment& environment, uint64_t weight,
           std::function<void()> on_admitted);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    bool IsAdmitted() const { return is_admitted_; }

   private:
    bool TryAdmission();

    AdmissionQueue& queue_;
    Environment& environment_;
    const uint64_t weight_;
    std::function<void()> on_admitted_;
    bool is_admitted_ = false;
    std::list<Ticket*>::iterator position_;
    Handle timer_;
  };

  explicit AdmissionQueue(uint64_t capacity) : capacity_(capacity) {}

 private:
  const uint64_t capacity_;
  uint64_t admitted_weight_ = 0;
  std::list<Ticket*> waiting_tickets_;
};

}  // namespace stripecache
