#include "controller/declaration_tracker.h"

#include <absl/algorithm/container.h>

#include "common/text.h"

namespace stripecache {

Status DeclarationTracker::DeclareDead(const std::vector<std::string>& node_ids) {
  for (const std::string& node_id : node_ids) {
    // If the node has restarted, the declaration is about its earlier incarnations.
    bool is_running = false;
    bool has_silent_incarnation = false;
    for (const RegisteredNode& node : table_.GetNodes()) {
      if (node.info.node_id != node_id) continue;
      is_running |= node.IsReachable();
      has_silent_incarnation |= !node.IsReachable();
    }
    if (is_running && !has_silent_incarnation) {
      return MakeError(StatusCode::kRefused,
                       "node {} is running and reachable; drain or stop it first",
                       QuoteText(node_id));
    }
  }
  for (RegisteredNode& node : table_.GetMutableNodes()) {
    if (!node.IsReachable() && absl::c_linear_search(node_ids, node.info.node_id)) {
      environment_.CountEvent("controller.node_declared_dead");
      table_.SetStoredField(node.declaration, Declaration::kEffective);
      table_.MarkProvenDead(node);
    }
  }
  return {};
}

void DeclarationTracker::RestoreDeclarations(const std::vector<IncarnationId>& incarnations) {
  if (incarnations.empty()) return;
  for (RegisteredNode& node : table_.GetMutableNodes()) {
    if (absl::c_linear_search(incarnations, node.GetIncarnation()))
      node.declaration = Declaration::kStored;
    if (node.IsReachable()) awaited_reporters_.push_back(node.GetIncarnation());
  }
}

void DeclarationTracker::ConfirmStoredDeclarations() {
  bool has_report = false;
  for (const IncarnationId incarnation : awaited_reporters_) {
    const RegisteredNode* node = table_.FindNode(incarnation);
    if (node == nullptr) continue;
    if (!node->HasReported() && !node->is_proven_dead) return;
    has_report |= node->HasReported();
  }
  if (!has_report) return;
  awaited_reporters_.clear();
  for (RegisteredNode& node : table_.GetMutableNodes()) {
    if (node.declaration == Declaration::kStored)
      node.declaration = node.is_proven_dead ? Declaration::kEffective : Declaration::kNone;
  }
}

}  // namespace stripecache
