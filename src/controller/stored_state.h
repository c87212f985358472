// What a controller saves in its StateStore, and the format of it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/access_table.h"
#include "protocol/membership_messages.h"

namespace stripecache {

struct StoredNode {
  NodeInfo info;
  bool is_draining = false;  // By an operator's request.
  bool is_proven_dead = false;

  STRIPECACHE_FIELDS(info, is_draining, is_proven_dead)
  bool operator==(const StoredNode&) const = default;
};

struct StoredState {
  uint64_t term = 0;              // The highest that the controller has used or seen.
  std::vector<StoredNode> nodes;  // Every known incarnation, in the order of registration.
  std::optional<ClusterMap> map;  // Absent until the cluster has formed.
  // The map's version at the latest drain request or cancellation. A node with a higher one knows
  // whether it is draining. Absent in a store of release 0.2.0 or earlier.
  std::optional<MapVersion> drain_version;
  std::vector<IncarnationId> declared_dead;  // By an operator.
  std::vector<IncarnationId> exiting_nodes;  // See DrainState::may_exit.
  AccessSnapshot access;

  STRIPECACHE_FIELDS(term, nodes, map, kAppended, drain_version, kAppended, declared_dead,
                     kAppended, exiting_nodes, kAppended, access)
};

// Adds a signature, the format version and a checksum. See docs/internals/membership.md.
std::string EncodeStoredState(const StoredState& state);

// Empty `bytes` are the empty state. Fails with kCorrupt, or kInvalidArgument for a later format.
Result<StoredState> DecodeStoredState(std::string_view bytes);

}  // namespace stripecache
