// Decides which keys of one page exist, from the replies of a quorum of each group.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/listing/listing.h"
#include "protocol/listing_messages.h"

namespace stripecache {

// One key of one reply.
struct KeyReport {
  const ListReply* reply = nullptr;
  size_t index = 0;

  const ListedKey& GetListedKey() const { return reply->keys[index]; }
};

// What some members have listed for one group.
struct GroupReports {
  std::vector<const ListGroupsReply*> replies;
  std::vector<KeyReport> keys;  // Those of `replies` that belong to the group.
};

class PageMerger {
 public:
  // Adds to `listing`. `request` has the fields that all requests of the page share.
  PageMerger(const ListGroupsRequest& request, Listing& listing)
      : request_(request), listing_(listing) {}

  // Call for each reply before a group uses it. `elapsed_time` counts from the listing's start.
  void AddReply(const ListReply& reply, Duration elapsed_time);
  // `reports` must be from a quorum in one epoch. Without `has_exact_floors`, their floors are
  // upper bounds; if the result then depends on one, this returns false and adds no key.
  [[nodiscard]] bool ResolveGroup(const GroupConfiguration& configuration, GroupReports& reports,
                                  bool has_exact_floors);
  bool HasEntry() const { return !entries_.empty(); }
  // Appends the entries to the listing, one for each common prefix under `delimiter`. Returns the
  // last key that the page covers, or nothing if it reaches the end or `is_stopped_early`.
  std::optional<std::string> FinishPage(std::string_view delimiter, bool is_stopped_early);

 private:
  // Returns whether no reply can have omitted a record of `key`.
  bool IsCovered(std::string_view key) const;
  // `reports` are all those of one key. The result is as for ResolveGroup.
  bool ResolveKey(std::span<const KeyReport> reports, const GroupReports& group_reports,
                  bool has_exact_floors);
  void MergeUnnamedLosses(const GroupConfiguration& configuration, const GroupReports& reports);

  const ListGroupsRequest& request_;
  Listing& listing_;
  std::optional<std::string> last_key_;
  // By common prefix: the lowest key after which a node has omitted the others.
  std::map<std::string, std::string, std::less<>> first_value_keys_;
  std::vector<ListEntry> entries_;
  std::vector<ListedKey> deletes_;
};

}  // namespace stripecache
