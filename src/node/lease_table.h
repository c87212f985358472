// The leases that this node has granted. They are volatile and never transferred to other nodes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/lease_messages.h"

namespace stripecache {

struct NodeContext;

class LeaseTable {
 public:
  // Registers the handlers of lease_messages.h.
  explicit LeaseTable(NodeContext& context);

  // Call for every admitted ReserveRequest. Returns ReserveReply::is_lease_valid.
  bool HandleReserve(const ReserveRequest& request);

  // Call for every admitted CommitRequest.
  void HandleCommit(const CommitRequest& request);

 private:
  struct Grant {
    uint64_t lease_id = 0;
    uint64_t grant_id = 0;
    TimePoint expiry;
    bool is_holder = false;
    bool is_witness = false;
    // Another write reached this member, or may have completed without it.
    bool is_invalidated = false;
    bool is_value_committed = false;
  };

  NodeContext& context_;
  absl::flat_hash_map<std::string, Grant> grants_;
};

}  // namespace stripecache
