// Builds a member's reply to a listing from its records and its LossTable, one group at a time.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>

#include "node/store/object_store.h"
#include "node/store/work_budget.h"
#include "protocol/listing_messages.h"

namespace stripecache {

// The versions that leased writes may still commit, by key.
using PendingCommits = std::map<std::string, Version>;

// The store may change between the calls.
class KeyListing {
 public:
  // Requires that `request` has a group.
  KeyListing(ObjectStore& store, ListGroupsRequest request);

  const ListGroupsRequest& GetRequest() const { return request_; }
  // For a prefix delete, a key of `pending_commits` or with uncommitted chunks appears with that
  // version, and as lost unless it has a value. Adds its cost to `budget`.
  void AddGroup(GroupIndex group, const PendingCommits& pending_commits, WorkBudget& budget);
  // For a group that has neither a record nor a lost key with the prefix. The reply's floor is then
  // only an upper bound.
  void AddGroupWithoutKeys(GroupIndex group);
  // The keys of the result are not compacted.
  ListGroupsReply TakeReply(TimePoint now);

 private:
  // A key of the LossTable has version zero.
  struct Item {
    Version version;
    ListedDetails details;
    MapStamp map_stamp;
    Duration clock_lead{0};

    void MarkPendingCommit(const Version& pending_version);
  };
  // Passes a key, and a function that returns its item, if any.
  using KeyVisitor =
      absl::FunctionRef<bool(std::string_view, absl::FunctionRef<std::optional<Item>()>)>;

  std::optional<Item> ReadItem(GroupIndex group, std::string_view key);
  // `visit_keys` visits the keys above its first argument in order, while the visitor returns true.
  void ScanKeys(absl::FunctionRef<void(std::string_view, KeyVisitor)> visit_keys,
                WorkBudget& budget);
  bool IsInScope(std::string_view key) const;
  // Returns whether a lower key with the same common prefix has a value.
  bool FollowsValue(std::string_view key) const;
  void AddItem(std::string_view key, const Item& item);
  void EndAt(std::string last_key);
  void AddReset(GroupIndex group);
  void AddLossMarkers();

  ObjectStore& store_;
  const ListGroupsRequest request_;
  const std::string start_after_;
  absl::btree_map<std::string, Item> items_;
  std::optional<std::string> last_key_;  // Present once a later key was omitted.
  ListGroupsReply reply_;
};

}  // namespace stripecache
