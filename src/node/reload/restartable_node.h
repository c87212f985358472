// A node that takes its memory from previous processes, and leaves it to the next one.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "net/auth/credentials.h"
#include "node/node.h"
#include "node/reload/memory_keeper.h"
#include "node/reload/previous_keepers.h"
#include "node/reload/reload_request.h"

namespace stripecache {

enum class SnapshotCause : uint8_t { kStop, kReload, kCrash };

// The memory outlives the process at whichever instruction that ends. Only the destruction of this
// object frees it. Use it on the main thread.
class RestartableNode {
 public:
  RestartableNode(Environment& environment, const Address& listen_address, ReloadedOptions options,
                  Duration retention);

  // Builds the node from the memory of the previous processes. Call once. Fails, and leaves that
  // memory intact, if changed options would discard records that the cluster needs, or if the
  // cluster is below kMinFeatureLevel.
  Status CreateNode(NodeOptions options, const Credentials& credentials);
  // Call immediately before the node's first callback, which must not run after a failure. If the
  // process ends before this call, the next one starts from the same snapshot, and never after it.
  Status StartServing();

  // Both require CreateNode.
  Node& GetNode() { return *node_; }
  // Why the snapshot that CreateNode found was taken. That of a crash is from the keeper.
  std::optional<SnapshotCause> GetSnapshotCause() const { return snapshot_cause_; }

  const ReloadedOptions& GetOptions() const { return options_; }
  MemoryKeeper& GetKeeper() { return keeper_; }
  // Starts a keeper unless one is running. A serving node also does so every second.
  Status RestoreKeeper();

  // Lets the next process continue the incarnation. The node must run no callback afterwards, until
  // WithdrawSnapshot.
  Status PublishSnapshot(SnapshotCause cause);
  void WithdrawSnapshot();

 private:
  // Replaces predecessor.snapshot with that of the node, or clears it if it is not valid here.
  Status PrepareSnapshot(Predecessor& predecessor, const Credentials& credentials,
                         std::span<const Address> controllers);
  void RenewKeptState();
  void MonitorKeeper();

  Environment& environment_;
  const std::string keeper_base_name_;
  const ReloadedOptions options_;
  PreviousKeepers previous_keepers_;
  std::optional<SnapshotCause> snapshot_cause_;
  std::shared_ptr<MemoryPool> pool_;
  std::optional<Node> node_;
  std::string snapshot_;
  KeptState kept_state_;  // Points to the three members above.
  MemoryKeeper keeper_;
  bool has_keeper_error_ = false;
  Handle monitor_timer_;
};

}  // namespace stripecache
