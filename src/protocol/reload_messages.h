// The requests with which an operator reloads a node and learns the result (message types 145 and
// 146). Nodes below feature level 3 fail both with kInvalidArgument.
#pragma once

#include <cstdint>
#include <string>

#include "protocol/rpc.h"

namespace stripecache {

// Has the effect of SIGHUP. From the reply on, NodeProcessState has `is_reloading` until it has a
// `reload_error` or another `execution_id`.
struct StartReloadRequest {
  static constexpr uint16_t kType = 145;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  // A node with another execution_id ignores the request, so a late one causes no second reload.
  uint64_t execution_id = 0;
  // The dry run fails if it lowers --memory below what the node's contents need, or removes the
  // token file of a client role.
  bool must_keep_objects = false;

  STRIPECACHE_FIELDS(execution_id, kAppended, must_keep_objects)
  static std::string DescribeAction() { return "a reload"; }
};

struct NodeProcessState {
  IncarnationId incarnation{};
  // Random, and drawn again by each start and each completed reload.
  uint64_t execution_id = 0;
  // A reload is waiting for its turn or running its dry run.
  bool is_reloading = false;
  // Why the latest reload of this execution failed. Empty if it has had none, or is reloading.
  std::string reload_error;
  // False while some chunks are still in the memory of the previous execution.
  bool has_all_memory = false;
  // Why no memory keeper is running. Empty if one is.
  std::string keeper_error;
  // Why the latest write of the state file failed. Empty if it succeeded.
  std::string state_file_error;
  // Why other nodes, and a leading controller, have not answered since a reload started this
  // execution. Empty if they have, if no reload started it, and in release 0.3.0.
  std::string peer_error;
  std::string controller_error;

  STRIPECACHE_FIELDS(incarnation, execution_id, is_reloading, reload_error, has_all_memory,
                     keeper_error, state_file_error, kAppended, peer_error, controller_error)
};

struct GetProcessStateRequest {
  static constexpr uint16_t kType = 146;
  static constexpr Role kRole = Role::kRead;
  using Reply = NodeProcessState;

  STRIPECACHE_FIELDS()
  static KeyAccess GetKeyAccess() { return {}; }
};

}  // namespace stripecache
