// The requests that coordinate the exit of node processes (message types 71 and 87).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/membership_messages.h"

namespace stripecache {

// Operator to node: exit at once with code 0, because the whole cluster is being stopped.
struct ShutdownRequest {
  static constexpr uint16_t kType = 71;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  ClusterId cluster_id{};
  IncarnationId receiver{};

  STRIPECACHE_FIELDS(cluster_id, receiver)
  static std::string DescribeAction() { return "a shutdown"; }
};

struct ExitState {
  IncarnationId incarnation{};
  bool is_stopping = false;
  // The node may exit without a drain at any moment.
  bool has_claim = false;
  // The groups in which it votes, in ascending order. Present if the request asks for them.
  std::optional<std::vector<GroupEpoch>> votes;
  // Likewise, the groups in which it has the record of a value. Empty before release 0.3.1.
  std::vector<GroupIndex> nonempty_groups;

  STRIPECACHE_FIELDS(incarnation, is_stopping, has_claim, votes, kAppended, nonempty_groups)
};

// Node to node, before an exit without a drain.
struct GetExitStateRequest {
  static constexpr uint16_t kType = 87;
  static constexpr Role kRole = Role::kNode;
  using Reply = ExitState;

  bool lists_votes = false;

  STRIPECACHE_FIELDS(lists_votes)
};

}  // namespace stripecache
