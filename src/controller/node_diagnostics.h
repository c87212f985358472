// Finds the nodes that answer the controller, but are slow, useless to others or unstable.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>

#include "controller/failure_history.h"
#include "controller/registered_node.h"

namespace stripecache {

class NodeDiagnostics {
 public:
  NodeDiagnostics(Environment& environment, const ControllerOptions& options)
      : environment_(environment), options_(options) {}

  // Updates RegisteredNode::health. Call once per tick_interval, of which
  // `suspicion_increment` is the part that counts against a node that the controller cannot hear.
  void DiagnoseNodes(std::span<RegisteredNode> nodes, Duration suspicion_increment);

 private:
  void UpdateResponsiveness(std::span<RegisteredNode> nodes, Duration suspicion_increment) const;
  void UpdateQuarantine(std::span<RegisteredNode> nodes) const;
  void UpdateHistories(std::span<RegisteredNode> nodes);
  bool IsUnreachableByPeers(const RegisteredNode& node) const;
  std::optional<NodeProblem> ChooseProblem(const RegisteredNode& node) const;

  Environment& environment_;
  const ControllerOptions& options_;
  absl::flat_hash_map<std::string, FailureHistory> histories_;  // By node id.
};

}  // namespace stripecache
