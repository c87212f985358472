// Decides which bytes cross one direction of a client host's link next.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/scheduling/link_share.h"
#include "client/scheduling/link_window.h"
#include "net/environment.h"

namespace stripecache {

// A transfer that moves its bytes only when the scheduler grants them.
class ScheduledTransfer {
 public:
  virtual ~ScheduledTransfer() = default;

  virtual uint64_t GetUnrequestedBytes() const = 0;
  // Sends one request for at most `max_bytes`, which is at least one block. Returns false if there
  // is nothing to request now. Runs no callback.
  virtual bool SendNextRequest(uint64_t max_bytes) = 0;

 protected:
  // `arrival_position` is LinkScheduler::GetDeliveredBytes at the start of the call.
  // `batch_bytes` are those of the same call that precede this transfer.
  ScheduledTransfer(uint64_t arrival_position, uint64_t batch_bytes)
      : arrival_position_(arrival_position), batch_bytes_(batch_bytes) {}

 private:
  friend class LinkScheduler;

  const uint64_t arrival_position_;
  const uint64_t batch_bytes_;
  std::optional<size_t> queue_index_;
};

// Keeps one LinkWindow of requested bytes outstanding, so that transfers wait in the clients, where
// a short one can pass a long one, and not in a switch, where they would cause packet loss. The
// order is that of common/work_priority.h, among the transfers of all processes that share a
// LinkTable.
class LinkScheduler {
 public:
  // Counts requested bytes as outstanding until they arrive or the grant is destroyed.
  class Grant {
   public:
    explicit Grant(LinkScheduler& scheduler) : scheduler_(scheduler) {}
    Grant(const Grant&) = delete;
    Grant& operator=(const Grant&) = delete;
    ~Grant() { SetSize(0); }

    uint64_t GetSize() const { return size_bytes_; }
    // `delivered_bytes` have arrived since the previous call.
    void SetSize(uint64_t size_bytes, uint64_t delivered_bytes = 0);

   private:
    LinkScheduler& scheduler_;
    uint64_t size_bytes_ = 0;
  };

  // `table` may be null. `opposite` is set for the uplink, whose queue delays the requests of gets.
  LinkScheduler(Environment& environment, LinkTable* table,
                std::optional<uint64_t> fixed_window_bytes,
                const LinkScheduler* opposite = nullptr);

  const LinkWindow& GetWindow() const { return window_; }
  void SetEncrypted(bool is_encrypted) { window_.SetEncrypted(is_encrypted); }
  // Returns the bytes of this process.
  uint64_t GetOutstandingBytes() const { return outstanding_bytes_; }
  bool IsLinkIdle() const {
    return outstanding_bytes_ == 0 && ReadCompetition(0).outstanding_bytes == 0;
  }
  bool HasBacklog() const { return demand_.unrequested_bytes > 0; }
  // Counts the bytes of every process, while this one has transfers.
  uint64_t GetDeliveredBytes() const { return delivered_bytes_; }
  uint64_t ComputePriority(const ScheduledTransfer& transfer) const {
    return ComputePriority(MakeEntry(transfer));
  }

  // Returns how many bytes the holders may attach to their records in a get that starts now, and
  // sets `grant` to the number that they probably will.
  uint64_t GrantPrefix(Grant& grant, uint64_t max_bytes);
  void RecordValueSize(uint64_t size_bytes);

  // Adds `transfer` to the queue, or updates its size. It leaves when it declines a grant.
  void EnqueueTransfer(ScheduledTransfer& transfer);
  // Call before `transfer` is destroyed.
  void RemoveTransfer(ScheduledTransfer& transfer);
  static bool IsQueued(const ScheduledTransfer& transfer) {
    return transfer.queue_index_.has_value();
  }
  // Fills the window. Call after enqueuing a transfer or reducing a grant.
  void IssueGrants();

  // Records the start of a reply. `is_idle_round_trip`: no requested bytes preceded it.
  void RecordReply(TimePoint request_time, TimePoint now, bool is_idle_round_trip = false);
  // Returns when the newest answered request was sent. Its reply has crossed the link, so a node
  // that has owed bytes since much earlier is delayed by something else.
  TimePoint GetLatestAnsweredRequestTime() const { return latest_answered_request_time_; }
  // Returns for how long a node may send nothing, given the time after which a small reply is late.
  // Late requests lengthen it, so that at most about 1.5% of all requests are replaced.
  Duration GetSilenceMargin(Duration reply_timeout) const;
  void RecordRequestOutcome(bool is_late);

 private:
  // The scan for the most urgent transfer reads only these.
  struct QueueEntry {
    uint64_t arrival_position = 0;
    uint64_t call_bytes = 0;
    ScheduledTransfer* transfer = nullptr;
  };

  static QueueEntry MakeEntry(const ScheduledTransfer& transfer) {
    return {transfer.arrival_position_, transfer.batch_bytes_ + transfer.GetUnrequestedBytes()};
  }
  uint64_t ComputePriority(const QueueEntry& entry) const;
  const QueueEntry& FindMostUrgentEntry() const;
  uint64_t GetWindowSize() const;
  LinkShare::Competition ReadCompetition(uint64_t priority) const;
  void RecordCompetition();
  // Returns whether the only transfer in the queue may replace `request_bytes` with a larger size.
  bool MayUseLoneRequests(TimePoint now, uint64_t request_bytes);
  // Returns whether to send a request although other processes claim the window.
  bool MayExceedWindow(TimePoint now, const LinkShare::Competition& competition,
                       Duration request_time) const;
  // Returns 0 if `request_bytes` may be requested now, and otherwise when to check again.
  Duration ComputeGrantDelay(TimePoint now, uint64_t window_bytes, uint64_t request_bytes,
                             uint64_t priority);
  void RecordGrant(TimePoint now, uint64_t size_bytes);
  // Reports the time since the previous call to the window.
  void RecordDelivery(TimePoint now, uint64_t own_bytes);
  void PublishState(TimePoint now);
  void ScheduleCheck(TimePoint now, Duration delay);

  Environment& environment_;
  const LinkScheduler* const opposite_;
  std::optional<LinkShare> share_;
  LinkWindow window_;
  std::vector<QueueEntry> queue_;
  LinkShare::Demand demand_;
  bool is_active_ = false;  // Whether bytes were outstanding or waiting at the latest PublishState.
  uint64_t grant_count_ = 0;
  uint64_t outstanding_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  TimePoint measured_until_;   // Earlier time has been reported to window_, or does not count.
  TimePoint wait_start_time_;  // Of the latest grant, or the start of the activity.
  // Since when transfers have waited without a break.
  TimePoint backlog_start_time_ = TimePoint::max();
  TimePoint paced_until_;  // When the granted bytes would all have been requested at an even pace.
  TimePoint other_progress_time_;  // When other processes last received bytes, or claimed none.
  TimePoint own_progress_time_;
  std::optional<TimePoint> competition_time_;
  std::optional<TimePoint> check_time_;
  Handle check_timer_;
  std::optional<uint64_t> large_value_bytes_;  // A decaying maximum of the recent values' sizes.
  TimePoint latest_answered_request_time_;
  Duration latest_reply_delay_{0};
  double margin_factor_ = 1;
};

}  // namespace stripecache
