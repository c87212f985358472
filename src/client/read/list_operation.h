// The state machine that lists keys by prefix, from a quorum of every group.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/composite_operation.h"
#include "client/runtime/operation.h"
#include "client/runtime/quorum_call.h"
#include "stripecache/client.h"

namespace stripecache {

// Succeeds with the sorted keys whose highest version in a quorum is a value.
class ListOperation final : public Operation<Result<std::vector<std::string>>> {
 public:
  // Lists the groups from first_group to end_group - 1, as far as they exist.
  ListOperation(ClientContext context, std::string prefix, GroupIndex first_group = 0,
                GroupIndex end_group = UINT32_MAX, bool invalidates_leases = false)
      : Operation(context),
        prefix_(std::move(prefix)),
        next_group_(first_group),
        end_group_(end_group),
        invalidates_leases_(invalidates_leases) {}

 private:
  using PageCall = std::optional<QuorumCall<ListRequest>>;

  void StartRequests() override;
  void ListNextGroup(PageCall& call);
  void RequestPage(PageCall& call, GroupIndex group, std::string start_after);
  // Collects the keys that all `replies` cover. Returns the last of them if more pages follow.
  std::optional<std::string> MergePage(const std::vector<ListReply>& replies);

  const std::string prefix_;
  GroupIndex next_group_;
  const GroupIndex end_group_;
  const bool invalidates_leases_;
  size_t idle_call_count_ = 0;
  std::vector<std::string> keys_;
  std::array<PageCall, 32> calls_;  // One for each group in progress.
};

// A ListOperation that also reports the group with which the next page starts.
class ScanOperation final : public CompositeOperation<Result<KeyPage>> {
 public:
  ScanOperation(ClientContext context, std::string prefix, GroupIndex first_group,
                GroupIndex end_group)
      : CompositeOperation(context),
        end_group_(end_group),
        list_(context, std::move(prefix), first_group, end_group) {}

  void Abort(const Status& cause) override { list_.Abort(cause); }
  bool IsClusterReplaced() const override { return list_.IsClusterReplaced(); }

 private:
  void StartSteps() override;

  const GroupIndex end_group_;
  ListOperation list_;
};

}  // namespace stripecache
