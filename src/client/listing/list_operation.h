// The state machines that list the keys that have a value.
#pragma once

#include <string>
#include <vector>

#include "client/listing/entry_list_operation.h"
#include "client/runtime/composite_operation.h"

namespace stripecache {

// Succeeds with the sorted keys whose highest version in a quorum is a value.
class ListOperation final : public CompositeOperation<Result<std::vector<std::string>>> {
 public:
  // Lists the groups from first_group to end_group - 1, as far as they exist.
  ListOperation(ClientContext context, std::string prefix, GroupIndex first_group = 0,
                GroupIndex end_group = UINT32_MAX)
      : CompositeOperation(context),
        list_(context,
              {.prefix = std::move(prefix), .first_group = first_group, .end_group = end_group}) {}

  void Abort(const Status& cause) override { list_.Abort(cause); }
  bool IsClusterReplaced() const override { return list_.IsClusterReplaced(); }

 private:
  void StartSteps() override;

  EntryListOperation list_;
};

// Implements Client::List.
class ListPageOperation final : public CompositeOperation<Result<ListPage>> {
 public:
  ListPageOperation(ClientContext context, const ListOptions& options)
      : CompositeOperation(context), options_(options), list_(context, options) {}

  void Abort(const Status& cause) override { list_.Abort(cause); }
  bool IsClusterReplaced() const override { return list_.IsClusterReplaced(); }

 private:
  void StartSteps() override;

  const ListOptions options_;
  EntryListOperation list_;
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
