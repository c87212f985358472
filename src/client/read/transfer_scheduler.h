// Decides which bytes cross a client's link next.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "client/read/receive_window.h"
#include "client/runtime/tuning.h"
#include "net/environment.h"

namespace stripecache {

// A transfer that requests its bytes only when the scheduler grants them.
class ScheduledTransfer {
 public:
  virtual ~ScheduledTransfer() = default;

  virtual uint64_t GetUnrequestedBytes() const = 0;
  // Sends one request for at most `max_bytes`, which is at least one block. Returns false if there
  // is nothing to request now. Runs no callback.
  virtual bool SendNextRequest(uint64_t max_bytes) = 0;

 protected:
  // `arrival_position` is TransferScheduler::GetAgingPosition at the start of the get.
  explicit ScheduledTransfer(double arrival_position) : arrival_position_(arrival_position) {}

 private:
  friend class TransferScheduler;
  using QueueKey = std::pair<double, uint64_t>;  // The priority and a sequence number.

  const double arrival_position_;
  std::optional<QueueKey> queue_key_;
};

// Keeps one ReceiveWindow of requested bytes outstanding, so that transfers wait in the client,
// where a short one can pass a long one, and not in a switch, where they would cause packet loss.
// The next request is that of the transfer with the fewest unrequested bytes, halved for each
// half-life of its age. All gets of one Environment share an instance.
class TransferScheduler {
 public:
  // Counts requested bytes as outstanding until they arrive or the grant is destroyed.
  class Grant {
   public:
    Grant(TransferScheduler& scheduler, Environment& environment)
        : scheduler_(scheduler), environment_(environment) {}
    Grant(const Grant&) = delete;
    Grant& operator=(const Grant&) = delete;
    ~Grant() { SetSize(0); }

    uint64_t GetSize() const { return size_bytes_; }
    // `delivered_bytes` have arrived since the previous call.
    void SetSize(uint64_t size_bytes, uint64_t delivered_bytes = 0);

   private:
    friend class TransferScheduler;

    TransferScheduler& scheduler_;
    Environment& environment_;
    uint64_t size_bytes_ = 0;
  };

  TransferScheduler(const std::vector<Address>& seeds, const ClientTuning& tuning);

  const ReceiveWindow& GetWindow() const { return window_; }
  uint64_t GetOutstandingBytes() const { return outstanding_bytes_; }
  uint64_t GetDeliveredBytes() const { return delivered_bytes_; }
  // Returns the number of half-lives so far. One is the delivery of four large values.
  double GetAgingPosition() const { return aging_position_; }

  // Returns how many bytes the holders may attach to their records in a get that starts now, and
  // sets `grant` to the number that they probably will.
  uint64_t GrantPrefix(Grant& grant, uint64_t max_bytes);
  void RecordValueSize(uint64_t size_bytes);

  // Adds `transfer` to the queue, or updates its position. It leaves when it declines a grant.
  void EnqueueTransfer(ScheduledTransfer& transfer);
  // Call before `transfer` is destroyed.
  void RemoveTransfer(ScheduledTransfer& transfer);
  static bool IsQueued(const ScheduledTransfer& transfer) {
    return transfer.queue_key_.has_value();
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
  uint64_t GetWindowSize() const { return fixed_window_bytes_.value_or(window_.GetSize()); }

  const int aging_percent_;
  const std::optional<uint64_t> fixed_window_bytes_;
  ReceiveWindow window_;
  absl::btree_map<ScheduledTransfer::QueueKey, ScheduledTransfer*> queue_;
  uint64_t enqueue_count_ = 0;
  uint64_t outstanding_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  double aging_position_ = 0;
  TimePoint measured_until_;  // Earlier time has been reported to window_, or does not count.
  std::optional<uint64_t> large_value_bytes_;  // A decaying maximum of the recent values' sizes.
  TimePoint latest_answered_request_time_;
  Duration latest_reply_delay_{0};
  double margin_factor_ = 1;
};

}  // namespace stripecache
