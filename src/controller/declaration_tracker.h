// Tracks the operators' assertions that the processes of nodes have ended permanently.
#pragma once

#include <string>
#include <vector>

#include "controller/node_table.h"

namespace stripecache {

// Writes RegisteredNode::declaration.
class DeclarationTracker {
 public:
  DeclarationTracker(Environment& environment, NodeTable& table)
      : environment_(environment), table_(table) {}

  // Fails with kRefused, and changes nothing, if one of the nodes is running.
  Status DeclareDead(const std::vector<std::string>& node_ids);
  // Call once the stored nodes are in the table. An old store may be from before the reset that a
  // declaration allowed, so the declarations take effect only when the nodes that it lists as
  // reachable have reported.
  void RestoreDeclarations(const std::vector<IncarnationId>& incarnations);
  // Call once per tick_interval.
  void ConfirmStoredDeclarations();

 private:
  Environment& environment_;
  NodeTable& table_;
  std::vector<IncarnationId> awaited_reporters_;
};

}  // namespace stripecache
