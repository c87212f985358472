// Uploads the chunks of one stripe to distinct members, using spares for slow ones.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/group_fan_out.h"
#include "client/runtime/straggler_detector.h"
#include "client/write/chunk_upload.h"
#include "client/write/incremental_encoder.h"

namespace stripecache {

// A member that has been suspected for this long does not count toward the width of a stripe.
Duration GetUnreachableDelay(const ClientContext& context);

class StripeWriter {
 public:
  struct StoredChunk {
    Member holder;
    int index = 0;
  };

  struct Upload {
    GroupIndex group = 0;
    std::string key;
    Version version;
    Stripe stripe;  // Without its checksum.
    Segments value;
    Buffer parity_buffer;
    // When the reservation was sent. A member that has sent nothing since then is late.
    TimePoint reserve_time;
    BufferGuard* value_guard = nullptr;  // Null unless `value` is the caller's memory.
    bool is_last_resort = false;         // See UploadRequest.
    bool claims_memory = false;  // A member gets no bytes until it has memory for its chunk.
    int zone_chunk_limit = kMaxChunkCount;  // The most chunks that go to one zone.
  };

  // `on_done` runs once, never inside the constructor, and may destroy the writer. Its status is
  // OK when every chunk is acknowledged, kFenced if the version is too old, kUnavailable if too few
  // members are reachable for this k, kOverloaded if members stay out of memory, kConflict if the
  // value changes, or a member's permanent error.
  StripeWriter(OperationBase& owner, UploadScheduler::Entry& entry, Upload upload,
               std::function<void(Status)> on_done);
  ~StripeWriter() { entry_.SetSender(nullptr); }

  // Call once the reservation of the version has succeeded. Until then no member counts as late,
  // and an upload that claims memory sends no bytes.
  void ConfirmVersion();

  // Cancels the uploads, and tells the members to free the chunks. Requires that no commit of the
  // stripe was or will be sent.
  void AbandonStripe();

  std::vector<StoredChunk> ListStoredChunks() const;
  // Returns the members that answer but take no chunk. It omits the silent ones, since the fault
  // may be in the client's own link.
  MemberList ListRefusingMembers() const;
  // Returns a number that grows as bytes are encoded, sent and acknowledged.
  uint64_t GetProgress() const;
  // Whether a member has admitted other uploads while this one waited.
  bool HasQueueAdvanced() const { return has_queue_advanced_; }
  // Requires that every chunk is acknowledged.
  uint64_t ComputeObjectChecksum() const { return encoder_.ComputeObjectChecksum(); }

 private:
  struct Target : GroupPeer {
    enum class State : uint8_t {
      kIdle,
      kUploading,
      kLate,  // Still uploading, but no longer relied on.
      kAcknowledged,
      kBackingOff,
      kRejected,
    };

    State state = State::kIdle;
    bool is_not_ready = false;  // According to its latest answer.
    // Set once the member may hold a chunk. A member accepts only one index of a stripe.
    std::optional<int> chunk_index;
    std::unique_ptr<ChunkUpload> upload;  // In kUploading and kLate.
    std::optional<Duration> part_delay;   // In kAcknowledged.
    bool is_straggler = false;
    // In the latest configuration. Absent for a former member, and without a zone_chunk_limit.
    std::optional<ZoneIndex> zone;
  };

  void UpdateTargets();
  bool IsChunkCovered(int chunk_index) const;
  // Returns the mask of the chunks that members in `zone` hold or may come to hold.
  uint32_t GetZoneChunks(ZoneIndex zone) const;
  bool CanTakeChunk(size_t target_index, int chunk_index, bool avoids_slow_nodes) const;
  // Returns the best idle target for the chunk, or nothing.
  std::optional<size_t> ChooseTarget(int chunk_index, bool avoids_slow_nodes) const;
  void AssignChunks();
  void StartUpload(size_t target_index, int chunk_index);
  void SendClaim(Target& target);
  // Whether a member was full, and some chunk still has no member with memory for it.
  bool IsWaitingForMemory() const;
  void HandleOverload(Target& target, const Status& status, bool has_waited);
  // Returns whether the rest of the target's chunk should go to this target.
  bool IsPreferredTarget(const Target& target) const;
  bool SendNextPart(uint64_t max_bytes);
  void SendPart(Target& target, uint64_t size_bytes);
  void HandleResponse(Target& target, ResponseBase& response);
  void CancelWork();
  void Finish(Status status);

  // Defined in stripe_writer_lateness.cc.
  // Returns the median, once half of the chunks have an acknowledged part.
  std::optional<Duration> GetTypicalPartDelay() const;
  bool IsUploadSlow(const ChunkUpload& upload) const;
  bool IsStraggler(const ChunkUpload& upload) const;
  TimePoint GetStallCutoff() const { return environment_.GetTime() - owner_.GetTimeout() / 3; }
  bool IsStalled(const Target& target) const;
  // Returns how many distinct chunks the members hold or could still take.
  int GetUsableMemberCount() const;
  void CheckTarget(Target& target);
  void CheckTargets();

  OperationBase& owner_;
  Environment& environment_;
  ClientState& state_;
  UploadScheduler::Entry& entry_;
  const Upload upload_;
  const uint64_t chunk_bytes_ = upload_.stripe.GetChunkSize();
  // Fixed, so that replacing one failed member does not delay the replacement of the next.
  const int64_t lateness_factor_ = state_.uploads.GetLatenessFactor();
  const int chunk_count_;
  const TimePoint start_time_;
  std::function<void(Status)> on_done_;
  IncrementalEncoder encoder_;
  // Starts with the key's permutation.
  GroupFanOut<Target> targets_{owner_, state_.view.GetConfiguration(upload_.group)};
  uint32_t acknowledged_mask_ = 0;
  // Of the upload that completed half of the chunks.
  std::optional<Duration> typical_busy_time_;
  uint32_t upload_count_ = 0;
  const std::shared_ptr<std::atomic<uint64_t>> progress_count_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  uint64_t observed_progress_ = 0;
  TimePoint progress_time_ = start_time_;  // When observed_progress_ last changed.
  Status rejection_;
  Status overload_;
  bool is_version_confirmed_ = false;
  bool has_queue_advanced_ = false;
  Backoff backoff_;
  TimePoint retry_time_;
  StragglerDetector stragglers_{environment_, owner_.GetTimeout() / 4,
                                [this] { return *progress_count_ + acknowledged_mask_; },
                                [this] { CheckTargets(); }};
};

}  // namespace stripecache
