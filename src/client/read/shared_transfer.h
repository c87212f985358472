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
class StripeTransfer;
struct ClientContext;

// The gets in progress, by key.
using SharedTransferTable = absl::node_hash_map<std::string, std::vector<SharedTransfer*>>;

// One get's part in the sharing. The first get of a stripe leads: it transfers the value into its
// own buffer. The others follow, and copy each block as it arrives, so that one of them can
// continue if the leader leaves. The leader's buffer belongs to another caller, so a follower
// computes the checksums of its own copy. Each get still selects its stripe from its own quorum.
class SharedTransfer {
 public:
  // `key` must outlive the instance. `on_change` runs as a callback when the get has copied blocks,
  // has become the leader or has lost its last follower. It may destroy the instance.
  SharedTransfer(const ClientContext& context, const std::string& key,
                 std::function<void()> on_change);
  SharedTransfer(const SharedTransfer&) = delete;
  SharedTransfer& operator=(const SharedTransfer&) = delete;
  ~SharedTransfer();

  bool HasConcurrentGet() const { return gets_.size() > 1; }
  bool HasLeader(const Stripe& stripe) const { return FindLeader(stripe) != nullptr; }

  // Follows the leader of the transfer's stripe, which requires that `transfer` has made no
  // request, or else leads. `buffer` is its destination.
  void JoinStripe(StripeTransfer& transfer, ByteSpan buffer);
  // Ends all access to the transfer and the buffer.
  void LeaveStripe();

  // Call when the transfer has delivered blocks.
  void NotifyFollowers();
  // Call when the transfer has succeeded. Returns false while followers are copying the buffer.
  bool FinishValue();
  bool HasCopiedBlocks() const { return has_copied_blocks_; }
  uint64_t GetLeaderProgress() const;

 private:
  SharedTransfer* FindLeader(const Stripe& stripe) const;
  // A null `leader` makes this get the leader.
  void FollowLeader(SharedTransfer* leader);
  void LeaveLeader();
  void ScheduleCopy();
  void CopyDeliveredBlocks();

  Environment& environment_;
  BufferGuard* const guard_;
  SharedTransferTable& table_;
  const std::string& key_;
  std::vector<SharedTransfer*>& gets_;  // Of the key, this one included.
  const std::function<void()> on_change_;
  StripeTransfer* transfer_ = nullptr;
  ByteSpan buffer_;
  SharedTransfer* leader_ = nullptr;
  std::vector<SharedTransfer*> followers_;  // Oldest first.
  size_t visited_block_count_ = 0;          // Of the leader's delivered blocks.
  bool is_copy_pending_ = false;
  bool has_copied_blocks_ = false;
  Handle pending_step_;  // A copy, or a timer.
};

}  // namespace stripecache
