// The request that lists many groups of one node at once.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/data_messages.h"

namespace stripecache {

inline constexpr size_t kMaxListedGroupCount = 256;
inline constexpr uint32_t kMaxGroupsKeyCount = 1024;
static_assert(kMaxGroupCount <= UINT16_MAX + 1);

// In a group mask, bit i stands for the groups that equal i modulo 64.
inline uint64_t GetGroupBit(GroupIndex group) { return uint64_t{1} << group % 64; }

// Returns a term of ListGroupsRequest::epoch_digest.
uint64_t HashEpoch(GroupIndex group, const Epoch& epoch);

// Returns `key` up to and including the first `delimiter` after `prefix`, or an empty view if there
// is none, `delimiter` is empty, or `key` does not start with `prefix`.
std::string_view GetCommonPrefix(std::string_view key, std::string_view prefix,
                                 std::string_view delimiter);
// Returns the greatest key that starts with `prefix`.
std::string GetLastKeyWithPrefix(std::string_view prefix);
// Returns the greatest key below `key`, or an empty string.
std::string GetPreviousKey(std::string key);

// ListReply::incomplete_directory, for the groups of `group_mask`.
struct IncompleteDirectory {
  std::string directory;
  uint64_t group_mask = 0;

  STRIPECACHE_FIELDS(directory, group_mask)
};

struct GroupReset {
  uint16_t group = 0;
  GroupFailure failure;

  STRIPECACHE_FIELDS(group, failure)
};

struct GroupVoteState {
  Epoch epoch;
  bool can_vote = false;

  STRIPECACHE_FIELDS(epoch, can_vote)
};

// How many bytes at the start and at the end of a key equal those of the previous key.
struct KeyOverlap {
  uint16_t start_size = 0;
  uint8_t end_size = 0;

  STRIPECACHE_FIELDS(start_size, end_size)
};

struct ListGroupsReply {
  // Empty, unless `epoch_digest` does not match or the node cannot vote in one of the groups. It
  // then has an element for each group, and the rest of the reply is empty.
  std::vector<GroupVoteState> vote_states;
  uint64_t marked_group_mask = 0;  // The groups that have a part in listing.loss_times.
  std::vector<IncompleteDirectory> incomplete_directories;
  std::vector<GroupReset> resets;
  // One for each of listing.keys, which omit those bytes. The request's prefix precedes the first.
  std::vector<KeyOverlap> key_overlaps;
  // Covers all the groups. Its floor is the highest one, and `incomplete_directories` and `resets`
  // replace three of its fields.
  ListReply listing;

  STRIPECACHE_FIELDS(vote_states, marked_group_mask, incomplete_directories, resets, key_overlaps,
                     listing)

  // Moves the overlaps from the keys to `key_overlaps`.
  void CompactKeys(std::string_view prefix);
  // The inverse. Fails with kCorrupt.
  Status ExpandKeys(std::string_view prefix);
};

// Like one ListRequest for each of `groups`. From FeatureLevel::kLevel4.
struct ListGroupsRequest {
  static constexpr uint16_t kType = 29;
  static constexpr Role kRole = Role::kRead;
  using Reply = ListGroupsReply;

  ClusterId cluster_id{};
  IncarnationId receiver{};
  std::vector<uint16_t> groups;  // At most kMaxListedGroupCount.
  uint64_t epoch_digest = 0;     // The sum of HashEpoch over `groups`.
  std::string prefix;
  std::string start_after;
  // Of the keys with one common prefix, the node omits those after the first value, and all if it
  // is the common prefix of `start_after`.
  std::string delimiter;
  uint32_t max_key_count = 0;  // From 1 to kMaxGroupsKeyCount.
  ListScope scope = ListScope::kKeys;
  bool invalidates_leases = false;
  bool removes_losses = false;

  STRIPECACHE_FIELDS(cluster_id, receiver, groups, epoch_digest, prefix, start_after, delimiter,
                     max_key_count, scope, invalidates_leases, removes_losses)
  KeyAccess GetKeyAccess() const {
    const bool is_delete = invalidates_leases || removes_losses;
    return {is_delete ? KeyAccess::Mode::kDeletePrefix : KeyAccess::Mode::kList, prefix};
  }

  std::string_view GetCommonPrefix(std::string_view key) const {
    return stripecache::GetCommonPrefix(key, prefix, delimiter);
  }
  // Returns the key above which the listing starts, with `delimiter` applied.
  std::string GetEffectiveStart() const;
};

}  // namespace stripecache
