// Limits how many calls of one kind a client has in progress.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "client/scheduling/link_scheduler.h"

namespace stripecache {

// Single calls pass batches, except that batches always get a few calls. Batches take turns, one
// call at a time, so neither a long batch nor a stream of short ones holds up another.
// A batch runs only as many calls as keep the link busy, because the first requests of all of them
// would occupy the loop for many milliseconds.
//
// A call that has needed over half of its deadline shows an overload. While the link then has a
// backlog, only as many single calls with a deadline run as have ended in the last eighth of it.
// The others wait, newest first, so those that expire have cost the nodes nothing. See
// journal/deadlines.md.
class AdmissionQueue {
 public:
  // A position in the queue, and after admission a share of its capacity. Destruction frees either.
  class Ticket {
   public:
    // Unless the ticket is admitted at once, `on_admitted` runs later as a callback.
    Ticket(AdmissionQueue& queue, uint32_t batch_index, std::function<void()> on_admitted,
           TimePoint deadline = TimePoint::max());
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    bool IsAdmitted() const { return is_admitted_; }

   private:
    friend class AdmissionQueue;

    std::multimap<uint64_t, Ticket*>& GetWaitingTickets();

    AdmissionQueue& queue_;
    std::function<void()> on_admitted_;
    const bool is_in_batch_;
    const TimePoint deadline_;
    bool is_admitted_ = false;
    std::multimap<uint64_t, Ticket*>::iterator position_;
  };

  AdmissionQueue(Environment& environment, const LinkScheduler& link)
      : environment_(environment), link_(link) {}

 private:
  using TicketMap = std::multimap<uint64_t, Ticket*>;  // By round.

  bool HasWaitingTickets() const {
    return !single_tickets_.empty() || !batch_tickets_.empty() || !deadline_tickets_.empty();
  }
  // Returns the number of calls that have ended within about `deadline_window_`.
  double GetRecentCallCount() const;
  bool IsWithinDeadlineCapacity() const;
  // Returns the map whose first ticket is next, or null if none can be admitted.
  TicketMap* ChooseNextTickets();
  void ScheduleAdmission();
  void AdmitTickets();

  Environment& environment_;
  const LinkScheduler& link_;
  size_t admitted_count_ = 0;
  size_t admitted_batch_count_ = 0;
  size_t added_batch_capacity_ = 0;
  // The round of the latest admitted batch call. Call i of a new batch is i rounds later.
  uint64_t round_ = 0;
  TicketMap single_tickets_;
  TicketMap batch_tickets_;
  TicketMap deadline_tickets_;  // The latest deadline first.
  Duration deadline_window_{0};
  double recent_call_count_ = 0;  // At `last_end_time_`.
  TimePoint last_end_time_;
  TimePoint overload_end_time_;
  bool may_exceed_deadline_capacity_ = false;  // Once in this run of AdmitTickets.
  bool is_admission_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
