// The state machine that lists keys by prefix, from a quorum of every group.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/operation.h"
#include "client/runtime/quorum_call.h"
#include "stripecache/client.h"

namespace stripecache {

struct ListOptions {
  std::string prefix;
  ListScope scope = ListScope::kKeys;
  // Succeed with the first page that has an entry.
  bool stops_at_first_entry = false;
  // For a prefix delete. Also lists the keys that may yet get a value without a new write.
  bool invalidates_leases = false;
  std::optional<bool> removes_losses;  // As in ListRequest.
  // The groups from first_group to end_group - 1, as far as they exist. Ignored by kOneEntry.
  GroupIndex first_group = 0;
  GroupIndex end_group = UINT32_MAX;
};

struct ListEntry {
  std::string key;
  // kValue, or the reason for the loss of the value: kEvicted, kExpired or kLost. With
  // invalidates_leases, also kDeleted for a tombstone that is not known to be on a quorum.
  RecordKind kind = RecordKind::kValue;
  Version version;
  // Absent for ListScope::kKeys, and if only members before release 0.3.0 reported the version.
  std::optional<ListedDetails> details;
};

struct Listing {
  std::vector<ListEntry> entries;                   // Sorted by key.
  LossTimes loss_times;                             // Includes the resets of groups.
  std::optional<std::string> incomplete_directory;  // As in ListReply.
  // The tombstones of recent deletes, in no order. Empty for ListScope::kKeys.
  std::vector<ListedKey> deletes;
};

// Runs an EntryListOperation as a call of `client`.
Call ListEntriesAsync(const Client& client, ListOptions options, Callback<Result<Listing>> on_done);

// Lists the keys whose highest version in a quorum is a value. Unless the scope is kKeys, also
// lists those that have lost their value and were not written or deleted since.
class EntryListOperation final : public Operation<Result<Listing>> {
 public:
  EntryListOperation(ClientContext context, ListOptions options)
      : Operation(context), options_(std::move(options)) {}

 private:
  using PageCall = std::optional<QuorumCall<ListRequest>>;

  void StartRequests() override;
  void ListNextGroup(PageCall& call);
  void RequestPage(PageCall& call, GroupIndex group, std::string start_after);
  // Collects the keys that all `replies` cover. Returns the last of them if more pages follow.
  std::optional<std::string> MergePage(const std::vector<ListReply>& replies);
  void MergeUnnamedLosses(GroupIndex group, const std::vector<ListReply>& replies);
  void FinishListing();

  const ListOptions options_;
  GroupIndex next_group_ = options_.first_group;
  GroupIndex end_group_ = options_.end_group;
  size_t idle_call_count_ = 0;
  Listing listing_;
  std::array<PageCall, 32> calls_;  // One for each group in progress.
};

}  // namespace stripecache
