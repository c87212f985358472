// Limits how many calls of one kind a client has in progress.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "net/environment.h"

namespace stripecache {

// Calls wait in the order of their index in their batch, so a single call passes every batch.
// Batches get only a part of the capacity, and start a few calls at a time.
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
    bool is_admitted_;
    std::multimap<uint32_t, Ticket*>::iterator position_;
  };

  AdmissionQueue(Environment& environment, size_t capacity, size_t batch_capacity)
      : environment_(environment), capacity_(capacity), batch_capacity_(batch_capacity) {}

 private:
  bool CanAdmitNextTicket() const;
  void ScheduleAdmission();
  void AdmitTickets();

  Environment& environment_;
  const size_t capacity_;
  const size_t batch_capacity_;
  size_t admitted_count_ = 0;
  std::multimap<uint32_t, Ticket*> waiting_tickets_;
  bool is_admission_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
