// What processes observe of a node that is running, but does not serve well (message types 88 and
// 89).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "placement/cluster_map.h"
#include "protocol/rpc.h"

namespace stripecache {

// Node to node.
struct PingRequest {
  static constexpr uint16_t kType = 88;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  // Any other incarnation fails with kNotMember. An address that is private to each machine, such
  // as a loopback address, leads the sender to itself.
  std::optional<IncarnationId> receiver;

  STRIPECACHE_FIELDS(kAppended, receiver)
};

// A lower delay never counts as slow.
inline constexpr Duration kMinSlowDelay = 20ms;

struct PeerDelay {
  IncarnationId peer{};
  // The longest of the last round trips, or the time for which pings have gone unanswered.
  Duration delay{0};

  STRIPECACHE_SIZED_FIELDS(peer, delay)
};

// Client to controller: `nodes` have not answered for kMinSilence, although other nodes have.
struct SilentNodesNotice {
  static constexpr uint16_t kType = 89;
  static constexpr Role kRole = Role::kRead;
  static constexpr Duration kMinSilence = 8s;
  static constexpr Duration kMinInterval = 5s;
  using Reply = EmptyReply;

  uint64_t client_id = 0;
  std::vector<IncarnationId> nodes;
  // These answer, but the client has had to avoid them for much longer than a pause lasts.
  std::vector<IncarnationId> slow_nodes;

  STRIPECACHE_FIELDS(client_id, nodes, kAppended, slow_nodes)
  static KeyAccess GetKeyAccess() { return {}; }
};

enum class NodeProblem : uint8_t {
  kUnreachableByPeers,
  kSlow,
  kUnstable,
  kNoHeartbeats,
  kUnreachableByClients,
  kUnreachableByController,
  kSlowForClients
};

// Returns a lower-case name, such as "unreachable_by_peers".
std::string_view GetNodeProblemName(NodeProblem problem);
// Returns the predicate of a sentence whose subject is the node.
std::string_view DescribeNodeProblem(NodeProblem problem);

struct NodeDiagnosis {
  std::string node_id;
  NodeProblem problem{};

  STRIPECACHE_SIZED_FIELDS(node_id, problem)
};

}  // namespace stripecache
