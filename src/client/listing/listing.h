// The arguments and the result of a listing, with all that the file system and prefix deletes need.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/listing/loss_order.h"
#include "protocol/listing_messages.h"

namespace stripecache {

struct ListOptions {
  std::string prefix;
  ListScope scope = ListScope::kKeys;
  // These three are as in ListQuery, but a common prefix appears as one of its entries.
  std::string start_after;
  std::optional<uint64_t> limit;
  std::string delimiter;
  // Succeed as soon as any entry is known, which need not be the first.
  bool stops_at_any_entry = false;
  // For a prefix delete. Also lists the keys that may yet get a value without a new write.
  bool invalidates_leases = false;
  // As in ListRequest. The result may then lack entries.
  bool removes_losses = false;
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
  ListedDetails details;   // Not for ListScope::kKeys.
  MapStamp map_stamp;      // Only if the scope has losses.
  Duration clock_lead{0};  // See ListReply::clock_leads.
};

struct Listing {
  std::vector<ListEntry> entries;                   // Sorted by key.
  LossTimes loss_times;                             // Without the resets.
  std::optional<std::string> incomplete_directory;  // As in ListReply.
  // The tombstones of recent deletes, in no order. Only if the scope has losses.
  std::vector<ListedKey> deletes;
  // Whether `limit` has excluded entries, or `stops_at_any_entry` may have.
  bool is_truncated = false;
  // Whether every write that the listing reflects began before the listing did. It then also
  // reflects
  // each write that preceded one of those, as a snapshot would.
  bool is_settled = true;
  ResetSummary resets;
  ClockSpread clock_spread;  // The times of a finished listing include its lag.
};

}  // namespace stripecache
