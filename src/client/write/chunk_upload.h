// Sends one chunk to one member, in parts.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "client/runtime/client_context.h"
#include "coding/stripe_codec.h"

namespace stripecache {

// Destruction cancels the parts in flight.
class ChunkUpload {
 public:
  // `request` lacks only the header and the fields of a part. `on_done` runs as a callback when the
  // member has stored the chunk or a part has failed, and must destroy the upload. `guard` is null
  // unless the chunk is in the caller's memory.
  ChunkUpload(const ClientContext& context, UploadScheduler::Entry& entry, const Address& address,
              UploadRequest request, const EncodedChunk& chunk, BufferGuard* guard,
              std::function<void(ResponseBase&)> on_done);

  // Sends the next `size_bytes`. A part of 0 bytes keeps the upload open on the member.
  void SendPart(const GroupHeader& header, uint64_t size_bytes,
                const std::shared_ptr<std::atomic<uint64_t>>& progress_count);
  // Asks for the chunk's memory, before any part. The member may hold the request for
  // `max_wait_time`, and the upload repeats it while the member's queue advances.
  void SendClaim(const GroupHeader& header, Duration max_wait_time,
                 const std::shared_ptr<std::atomic<uint64_t>>& progress_count);
  // Whether a claim is unanswered, and whether the member may be holding it.
  bool IsClaiming() const { return is_claiming_; }
  bool IsQueued() const { return request_.max_wait_time > 0s; }
  bool HasQueueAdvanced() const { return has_queue_advanced_; }
  // Frees the window of the parts that are `margin` older than twice the latest delay.
  void ReleaseOverdueParts(Duration margin);

  uint64_t GetSentBytes() const { return request_.offset; }
  uint64_t GetAcknowledgedBytes() const { return acknowledged_bytes_; }
  bool HasUnsentPart() const {
    return !last_request_time_ || GetSentBytes() < request_.chunk_bytes;
  }
  std::optional<TimePoint> GetLastRequestTime() const { return last_request_time_; }
  // Returns when the oldest unacknowledged part was sent, or when the wait of a claim ends.
  std::optional<TimePoint> GetWaitStartTime() const;
  // Returns how long the latest acknowledged part took.
  std::optional<Duration> GetPartDelay() const { return part_delay_; }
  // Returns the total time for which at least one part has been unacknowledged.
  Duration GetBusyTime() const;
  // Returns whether a part has failed because the chunk no longer matches its checksums.
  bool HasSourceChanged() const { return has_source_changed_; }

 private:
  struct Part {
    Part(UploadScheduler::Entry& entry, uint64_t size_bytes, TimePoint request_time)
        : size_bytes(size_bytes), request_time(request_time), grant(entry, size_bytes) {}

    uint64_t offset = 0;
    uint64_t size_bytes;
    TimePoint request_time;
    UploadScheduler::Grant grant;
    Handle call;
  };

  void HandleResponse(std::list<Part>::iterator part, Response<UploadRequest>& response,
                      const std::shared_ptr<std::atomic<uint64_t>>& progress_count);
  bool HasPartChanged(const Part& part) const;

  Environment& environment_;
  UploadScheduler& scheduler_;
  UploadScheduler::Entry& entry_;
  const Address address_;
  UploadRequest request_;
  const EncodedChunk& chunk_;
  BufferGuard* const guard_;
  std::function<void(ResponseBase&)> on_done_;
  std::list<Part> parts_;
  uint64_t acknowledged_bytes_ = 0;
  bool has_source_changed_ = false;
  bool is_claiming_ = false;
  bool has_queue_advanced_ = false;
  std::optional<TimePoint> last_request_time_;
  std::optional<Duration> part_delay_;
  TimePoint busy_start_time_;  // When parts_ was last empty.
  Duration earlier_busy_time_{0};
};

}  // namespace stripecache
