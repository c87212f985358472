// Keeps a node's AccessTable current and stored.
#pragma once

#include <functional>

#include "access/access_replicator.h"
#include "node/node_context.h"

namespace stripecache {

// The controller sends the changes. While it does not answer, the node compares its table with
// those of a few peers, so that a node that has missed a revocation learns of it.
class AccessService {
 public:
  // Merges the table of NodeOptions::access_store, and then `snapshot` from the previous process.
  AccessService(NodeContext& context, const AccessSnapshot& snapshot,
                std::function<bool()> has_controller);

 private:
  void HandleDescribeTokens(const DescribeTokensRequest& request,
                            const Responder<DescribeTokensRequest>& responder) const;
  void HandleChange();
  void SaveTable();
  void SyncNextPeer();

  NodeContext& context_;
  const std::function<bool()> has_controller_;
  AccessReplicator replicator_{context_.environment, context_.access};
  size_t sync_count_ = 0;
  std::optional<Handle> sync_timer_;  // Absent until the first change.
  bool has_unsaved_change_ = false;
  bool is_saving_ = false;  // Includes the delay after a write.
  Handle save_timer_;
};

}  // namespace stripecache
