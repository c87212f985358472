// The state machine of `usage`: sums the objects of each directory on one member of each group.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "client/diagnosis/key_scope.h"
#include "client/runtime/operation.h"

namespace stripecache {

using UsageByDirectory = std::map<std::string, UsageTotals>;

// A node has one request at a time, and each is short. Other members continue the groups of a node
// that fails or is silent. A member may lack the writes of the last seconds.
class UsageOperation final : public Operation<Result<UsageByDirectory>> {
 public:
  UsageOperation(ClientContext context, KeyScope scope)
      : Operation(context), scope_(std::move(scope)) {}

 private:
  struct GroupScan {
    GroupIndex group = 0;
    std::string start_after;
  };
  struct NodeScan {
    Member member;
    std::deque<GroupScan> groups;
    bool has_request = false;
    int failure_count = 0;
    Handle call;
    Handle timer;
  };

  void StartRequests() override;
  void AssignGroup(GroupScan scan);
  void SendRequests();
  void SendRequest(NodeScan& node);
  void HandleReply(NodeScan& node, size_t group_count, Response<SumUsageRequest>& response);
  void ReassignGroups(NodeScan& node);

  const KeyScope scope_;
  size_t prefix_index_ = 0;
  size_t remaining_group_count_ = 0;  // For that prefix.
  size_t request_count_ = 0;          // Outstanding.
  std::map<IncarnationId, NodeScan> nodes_;
  UsageByDirectory usage_;
};

}  // namespace stripecache
