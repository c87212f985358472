// Stores the incarnations that a controller knows, and derives their NodeState.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "controller/controller_options.h"
#include "controller/registered_node.h"
#include "controller/stored_state.h"

namespace stripecache {

// After this many refused probes, a node is presumed dead.
inline constexpr int kDeadRefusalCount = 3;

// Tells whether any group names an incarnation.
using GroupMembershipPredicate = absl::FunctionRef<bool(IncarnationId)>;

// References to nodes are valid until the next AddNode or RemoveNodes.
class NodeTable {
 public:
  explicit NodeTable(const FailureDetectionOptions& timeouts) : timeouts_(timeouts) {}

  // In the order of registration.
  const std::vector<RegisteredNode>& GetNodes() const { return nodes_; }
  std::span<RegisteredNode> GetMutableNodes() { return nodes_; }
  // Both return null for an unknown incarnation.
  const RegisteredNode* FindNode(IncarnationId incarnation) const;
  RegisteredNode* FindMutableNode(IncarnationId incarnation);

  // Requires an unknown incarnation.
  RegisteredNode& AddNode(const StoredNode& stored);
  void RemoveNodes(absl::FunctionRef<bool(const RegisteredNode&)> should_remove);

  // Sets node.info.state. Call it after a change of the other fields.
  void UpdateState(RegisteredNode& node) const;
  void MarkProvenDead(RegisteredNode& node);

  // Rises with each change that the store must get.
  uint64_t GetRevision() const { return revision_; }
  void RaiseRevision() { ++revision_; }
  // Assigns a field that is part of StoredState.
  template <typename T>
  void SetStoredField(T& field, T value) {
    revision_ += std::exchange(field, value) != value;
  }

 private:
  NodeState ComputeState(const RegisteredNode& node) const;

  const FailureDetectionOptions& timeouts_;
  std::vector<RegisteredNode> nodes_;
  absl::flat_hash_map<IncarnationId, size_t> indexes_;
  uint64_t revision_ = 0;
};

}  // namespace stripecache
