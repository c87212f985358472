#include "controller/node_ids.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "common/text.h"

namespace stripecache {
namespace {

constexpr size_t kMaxNameBytes = 255;

}  // namespace

Status ValidateNewNode(std::span<const RegisteredNode> nodes, const SelfReport& report) {
  const NodeInfo& info = report.node;
  if (info.node_id.empty() || info.node_id.size() > kMaxNameBytes ||
      info.rack.size() > kMaxNameBytes || info.zone.size() > kMaxNameBytes ||
      info.memory_bytes == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a node needs an id of 1 to {0} bytes, a rack and a zone of at most {0} "
                     "bytes, and a positive memory size",
                     kMaxNameBytes);
  }
  for (const RegisteredNode& node : nodes) {
    if (node.info.node_id == info.node_id && node.info.member.address != info.member.address &&
        node.IsReachable() && !absl::c_linear_search(report.predecessors, node.GetIncarnation())) {
      return MakeError(StatusCode::kConflict, "node id {} is in use by the node at {}",
                       QuoteText(info.node_id), FormatAddress(node.info.member.address));
    }
  }
  return {};
}

std::string ChooseListedId(std::span<const RegisteredNode> nodes, const RegisteredNode& node,
                           const std::string& node_id) {
  if (!node.IsSuperseded() && node.info.node_id == node_id) return node_id;
  const Address& address = node.info.member.address;
  std::string listed_id = fmt::format("{}@{}", node_id, FormatAddress(address));
  const bool is_renamed = listed_id == node.info.node_id;
  const bool is_id_in_use = absl::c_any_of(nodes, [&](const RegisteredNode& other) {
    return other.info.node_id == node_id && other.info.member.address != address &&
           !other.IsDead() && (other.HasReported() || is_renamed);
  });
  if (!is_id_in_use) return node_id;
  if (!is_renamed) {
    spdlog::warn("two nodes have the id {}; one is listed as {}", QuoteText(node_id),
                 QuoteText(listed_id));
  }
  return listed_id;
}

void UpdateIdOwnership(std::span<RegisteredNode> nodes, GroupMembershipPredicate is_in_group) {
  // An incarnation at a former address must not hide a later one that has failed.
  const auto get_rank = [&](const RegisteredNode& node) {
    if (node.IsReachable()) return std::tuple(true, true, true, true, true);
    return std::tuple(false, !node.is_proven_dead, !node.IsSuperseded(),
                      is_in_group(node.GetIncarnation()), !node.IsDead());
  };
  absl::flat_hash_map<std::string_view, RegisteredNode*> current_nodes;
  for (RegisteredNode& node : nodes) {
    // A member that was known only by its address is of no interest once it is proven dead.
    if (node.is_proven_dead && node.info.memory_bytes == 0) continue;
    RegisteredNode*& current = current_nodes[node.info.node_id];
    if (current == nullptr || get_rank(node) >= get_rank(*current)) current = &node;
  }
  for (RegisteredNode& node : nodes) {
    const RegisteredNode* current = current_nodes[node.info.node_id];
    if (current == &node) {
      node.id_ownership = IdOwnership::kCurrent;
      continue;
    }
    // The node that had the id before can also return as a new incarnation.
    const auto is_same_node = [current](const RegisteredNode& earlier) {
      return earlier.info.node_id == current->info.node_id &&
             earlier.info.member.address == current->info.member.address;
    };
    const bool is_displaced =
        !node.is_proven_dead && (node.id_ownership == IdOwnership::kDisplaced ||
                                 std::any_of(nodes.data(), &node, is_same_node));
    node.id_ownership = is_displaced ? IdOwnership::kDisplaced : IdOwnership::kSuperseded;
  }
}

}  // namespace stripecache
