// Decides when each write of a client starts, and which bytes it uploads next.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "client/scheduling/link_scheduler.h"

namespace stripecache {

// Writes wait in the client until the link is nearly ready for them, so they hold no memory and no
// version meanwhile. A LinkScheduler then grants their parts. See journal/set-pipeline.md.
class UploadScheduler {
 public:
  // One write, from its start to the end of its upload.
  class Entry final : private ScheduledTransfer {
   public:
    Entry(UploadScheduler& scheduler, uint64_t size_bytes, uint64_t batch_bytes);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() override;

    // Runs `step` as a callback once the more urgent writes have little left to send. A
    // preparation, which needs no link, runs one write earlier. `step` must not destroy an entry.
    void ScheduleStep(bool is_preparation, std::function<void()> step);
    // `send_part(max_bytes)` runs while the window has room, until it returns false. It may be
    // null.
    void SetSender(std::function<bool(uint64_t)> send_part) { send_part_ = std::move(send_part); }
    void SetUnsentBytes(uint64_t size_bytes) { unsent_bytes_ = size_bytes; }
    // Call when the sender may have more to send.
    void RequestGrants();

    void RecordProgress();
    // Returns a number that changes while this write waits for others that make progress.
    uint64_t GetQueueProgress() const;

   private:
    friend class UploadScheduler;

    // A chunk of 0 bytes needs a request too.
    uint64_t GetUnrequestedBytes() const override { return unsent_bytes_ + 1; }
    bool SendNextRequest(uint64_t max_bytes) override {
      return send_part_ && send_part_(max_bytes);
    }

    UploadScheduler& scheduler_;
    uint64_t unsent_bytes_;
    std::function<void()> step_;
    bool is_preparation_ = false;
    std::function<bool(uint64_t)> send_part_;
    TimePoint active_time_;
    uint64_t progress_count_ = 0;
    mutable uint64_t queue_progress_ = 0;
  };

  // Counts one part toward the window until Release or destruction.
  class Grant {
   public:
    Grant(Entry& entry, uint64_t size_bytes) : entry_(entry), grant_(entry.scheduler_.link_) {
      grant_.SetSize(size_bytes);
    }
    Grant(const Grant&) = delete;
    Grant& operator=(const Grant&) = delete;
    ~Grant() { Release(); }

    void Release();

   private:
    Entry& entry_;
    LinkScheduler::Grant grant_;
  };

  // `table` may be null.
  UploadScheduler(Environment& environment, LinkTable* table,
                  std::optional<uint64_t> fixed_window_bytes, const LinkScheduler& downlink)
      : environment_(environment), link_(environment, table, fixed_window_bytes, &downlink) {}

  const LinkScheduler& GetLink() const { return link_; }

  void RecordAcknowledgement(uint64_t size_bytes, TimePoint request_time, TimePoint now);
  // Records the time of a request without a payload. `was_link_idle` is from when it was sent.
  void RecordRoundTrip(Duration duration, bool was_link_idle);
  // Returns whether a part sent at or after `time` has been acknowledged, so that the link is not
  // what delays the parts sent before it.
  bool HasDeliveredSince(TimePoint time) const { return latest_delivered_request_time_ >= time; }
  Duration GetLatestDelay() const { return latest_delay_; }

  // Records bytes that are sent again because their receiver seemed late.
  void RecordWaste(uint64_t size_bytes);
  // Scales the delays after which a receiver is late. It rises above 1 while more than 1/64 of the
  // bytes are wasted, so that spares cannot sustain a congestion.
  int64_t GetLatenessFactor() const;

 private:
  void ScheduleRun();
  void RunSteps();

  Environment& environment_;
  LinkScheduler link_;
  uint64_t progress_count_ = 0;
  int64_t excess_waste_bytes_ = 0;
  Duration latest_delay_{0};
  TimePoint latest_delivered_request_time_;
  std::vector<Entry*> entries_;  // Oldest first.
  bool is_run_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
