// Decides when each write of a client starts, and which bytes it uploads next.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "net/environment.h"

namespace stripecache {

// Writes wait in the client until the link is nearly ready for them, so they hold no memory and no
// version meanwhile. A smaller write passes a larger one until as many bytes as their difference
// have been delivered. A window limits the unacknowledged bytes to a short queue, which lets many
// processes share a slow link. See journal/set-pipeline.md.
class UploadScheduler {
 public:
  // One write, from its start to the end of its upload.
  class Entry {
   public:
    Entry(UploadScheduler& scheduler, Environment& environment, uint64_t size_bytes);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Runs `step` as a callback once the earlier writes have little left to send. A preparation,
    // which needs no link, runs one write earlier. `step` must not destroy an entry.
    void AwaitTurn(bool is_preparation, std::function<void()> step);
    // `send_part(max_bytes)` runs while the window has room, until it returns false. It may be
    // null.
    void SetSender(std::function<bool(uint64_t)> send_part);
    void SetUnsentBytes(uint64_t size_bytes) { unsent_bytes_ = size_bytes; }
    // Call when the sender may have more to send.
    void RequestGrants() { scheduler_.ScheduleRun(environment_); }

    void RecordProgress();
    // Returns a number that changes while this write waits for others that make progress.
    uint64_t GetQueueProgress() const;

   private:
    friend class UploadScheduler;

    UploadScheduler& scheduler_;
    Environment& environment_;
    const std::multimap<uint64_t, Entry*>::iterator position_;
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
    Grant(Entry& entry, uint64_t size_bytes);
    Grant(const Grant&) = delete;
    Grant& operator=(const Grant&) = delete;
    ~Grant() { Release(); }

    void Release();

   private:
    Entry& entry_;
    uint64_t size_bytes_;
  };

  explicit UploadScheduler(bool is_loopback);

  void RecordAcknowledgement(uint64_t size_bytes, TimePoint request_time, TimePoint now);
  // Records the time of a request without a payload.
  void RecordRoundTrip(Duration duration) { round_trip_ = std::min(round_trip_, duration); }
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
  void ScheduleRun(Environment& environment);
  void RunEntries(TimePoint now);
  void SendParts(Entry& entry, TimePoint now);
  bool IsWindowFull() const { return outstanding_bytes_ >= window_bytes_; }

  const uint64_t min_window_bytes_;
  uint64_t window_bytes_ = 2 * min_window_bytes_;
  uint64_t outstanding_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  uint64_t progress_count_ = 0;
  int64_t excess_waste_bytes_ = 0;
  Duration round_trip_ = 100ms;
  Duration latest_delay_{0};
  TimePoint latest_delivered_request_time_;
  TimePoint window_full_time_;
  std::multimap<uint64_t, Entry*> entries_;
  std::vector<Entry*> sending_entries_;
  bool is_run_scheduled_ = false;
  Handle timer_;
};

}  // namespace stripecache
