// Limits how many calls of one kind a client has in progress.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "client/scheduling/link_scheduler.h"

namespace stripecache {

// Calls wait in the order of their index in their batch, so a single call passes every batch.
// A batch runs only as many calls as keep the link busy, because the first requests of all of them
// would occupy the loop for many milliseconds.
class AdmissionQueue {
 public:
  // A position in the queue, and after admission a share of its capacity. Destruction frees either.
  class Ticket {
   public:
    // Unless the ticket is admitted at once, `on_admitted` runs later as a callback.
    Ticket(AdmissionQueue& queue, uint32_t batch_index, std::function<void()> on_admitted);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    bool IsAdmitted() const { return is_admitted_; }

   private:
    friend class AdmissionQueue;

    AdmissionQueue& queue_;
    std::function<void()> on_admitted_;
    const bool is_in_batch_;
    bool is_admitted_;
    std::multimap<uint32_t, Ticket*>::iterator position_;
  };

  AdmissionQueue(Environment& environment, const LinkScheduler& link)
      : environment_(environment), link_(link) {}

 private:
  bool CanAdmitNextTicket() const;
  void ScheduleAdmission();
  void AdmitTickets();

  Environment& environment_;
  const LinkScheduler& link_;
  size_t admitted_count_ = 0;
  size_t admitted_batch_count_ = 0;
  size_t added_batch_capacity_ = 0;
  std::multimap<uint32_t, Ticket*> waiting_tickets_;
  bool is_admission_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
