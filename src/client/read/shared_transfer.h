// Lets concurrent gets of one version in a process share one transfer.
#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <string>
#include <vector>

#include "net/environment.h"
#include "protocol/record.h"

namespace stripecache {

// Sharing a smaller value would save less than the copy and the wait cost.
inline constexpr uint64_t kMinSharedValueBytes = 256 * kKiB;

class SharedTransfer;

// The gets in progress, by key.
using SharedTransferTable = absl::node_hash_map<std::string, std::vector<SharedTransfer*>>;

// One get's part in the sharing. The first get of a stripe leads: it transfers the value into its
// own buffer. The others follow, and copy that buffer before the leader returns it. Each get still
// selects its stripe from its own quorum, and stripes are immutable, so sharing changes no answer.
class SharedTransfer {
 public:
  struct Callbacks {
    std::function<uint64_t()> get_progress;  // Of the leader's transfer.
    // These run from timers or tasks, and may destroy the instance.
    std::function<void()> on_copied;          // A follower has the value.
    std::function<void()> on_leader_left;     // A follower must start again.
    std::function<void()> on_followers_left;  // The leader may return its buffer.
  };

  // `key` must outlive the instance.
  SharedTransfer(Environment& environment, SharedTransferTable& table, const std::string& key,
                 Callbacks callbacks);
  SharedTransfer(const SharedTransfer&) = delete;
  SharedTransfer& operator=(const SharedTransfer&) = delete;
  ~SharedTransfer();

  bool HasConcurrentGet() const { return gets_.size() > 1; }

  // Follows a get that is transferring `stripe`, or else leads. `buffer` has the value's size.
  void JoinStripe(const Stripe& stripe, MutableByteSpan buffer);
  // Ends all access to the buffer.
  void LeaveStripe();

  bool IsFollower() const { return role_ == Role::kFollower || HasCopy(); }
  bool HasCopy() const { return role_ == Role::kFinishedFollower; }
  uint64_t GetLeaderProgress() const { return leader_ ? leader_->callbacks_.get_progress() : 0; }

  // The buffer has the verified value. Returns false while followers are copying it.
  bool PublishValue();

 private:
  enum class Role : uint8_t { kNone, kLeader, kFinishedLeader, kFollower, kFinishedFollower };

  void StartCopy();
  void LeaveLeader();

  Environment& environment_;
  SharedTransferTable& table_;
  const std::string& key_;
  std::vector<SharedTransfer*>& gets_;  // Of the key, this one included.
  const Callbacks callbacks_;
  Role role_ = Role::kNone;
  Stripe stripe_;
  MutableByteSpan buffer_;
  SharedTransfer* leader_ = nullptr;
  std::vector<SharedTransfer*> followers_;
  Handle pending_step_;  // A copy, or the timer of a callback.
};

}  // namespace stripecache
