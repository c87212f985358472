// Uploads the chunks of one stripe to distinct members, using spares for slow ones.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/idle_timer.h"
#include "client/runtime/operation.h"
#include "coding/stripe_codec.h"

namespace stripecache {

// A member that has been suspected for this long does not count toward the width of a stripe.
Duration GetUnreachableDelay(const ClientContext& context);

class StripeWriter {
 public:
  struct Upload {
    GroupIndex group = 0;
    std::string key;
    Version version;
    StripeId stripe_id{};
    std::vector<EncodedChunk> chunks;
    // When the reservation was sent. A member that has sent nothing since then is late.
    TimePoint reserve_time;
    // Increased as the transport sends chunk bytes.
    std::shared_ptr<std::atomic<uint64_t>> sent_byte_count;
  };

  // `on_done` runs once, never inside the constructor, and may destroy the writer. Its status is
  // OK when every chunk is acknowledged, kFenced if the version is too old, kUnavailable if too few
  // members are reachable for this k, kOverloaded if members stay out of memory, or a member's
  // permanent error.
  StripeWriter(OperationBase& owner, Upload upload, std::function<void(Status)> on_done);

  // Cancels the uploads, and tells the members to free the chunks. Requires that no commit of the
  // stripe was or will be sent.
  void AbandonStripe();

  // Returns how many distinct chunks the members hold or could still take.
  int GetUsableMemberCount() const;

 private:
  struct Target {
    enum class State : uint8_t {
      kIdle,
      kUploading,
      kLate,  // Still uploading, but no longer relied on.
      kAcknowledged,
      kBackingOff,
      kRejected,
    };

    Member member;
    State state = State::kIdle;
    // Set once the member may hold a chunk. A member accepts only one index of a stripe.
    std::optional<int> chunk_index;
    TimePoint request_time;
    Handle call;
  };

  void UpdateTargets();
  bool IsChunkCovered(int chunk_index) const;
  // Returns the best idle target for the chunk, or nothing.
  std::optional<size_t> ChooseTarget(int chunk_index) const;
  void AssignChunks();
  void SendChunk(size_t target_index, int chunk_index);
  void HandleResponse(Target& target, ResponseBase& response);
  void CheckTargets();
  void Finish(Status status);

  OperationBase& owner_;
  Environment& environment_;
  ClientState& state_;
  const Upload upload_;
  const int chunk_count_;
  const TimePoint start_time_;
  std::function<void(Status)> on_done_;
  ConfigurationPointer configuration_;
  std::vector<Target> targets_;  // Starts with the key's permutation.
  uint32_t acknowledged_mask_ = 0;
  std::optional<Duration> median_upload_time_;
  uint64_t observed_sent_bytes_ = 0;
  TimePoint send_time_ = start_time_;  // When observed_sent_bytes_ last changed.
  Status rejection_;
  Status overload_;
  Backoff backoff_;
  TimePoint retry_time_;
  IdleTimer timer_{environment_, [this] { return *upload_.sent_byte_count + acknowledged_mask_; },
                   [this] { CheckTargets(); }};
};

}  // namespace stripecache
