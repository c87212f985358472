// Decides which incarnation the map lists under each node id.
#pragma once

#include <span>
#include <string>

#include "controller/node_table.h"

namespace stripecache {

// Fails if the id, rack or memory size in `report` is invalid, or a reachable node has that id.
Status ValidateNewNode(std::span<const RegisteredNode> nodes, const SelfReport& report);

// Returns the id under which the map lists `node`, which reports `node_id`. The map has one entry
// for each id, but a node can return after another has taken its id. It may have needed chunks, and
// every command must reach it.
std::string ChooseListedId(std::span<const RegisteredNode> nodes, const RegisteredNode& node,
                           const std::string& node_id);

// Sets id_ownership of all `nodes`.
void UpdateIdOwnership(std::span<RegisteredNode> nodes, GroupMembershipPredicate is_in_group);

}  // namespace stripecache
