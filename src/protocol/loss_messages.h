// The requests that copy what a group remembers of its evicted, expired and lost values (message
// types 32 and 33). Every time here is that of a ClusterClock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/data_messages.h"

namespace stripecache {

struct LostKey {
  std::string key;
  RecordKind reason = RecordKind::kEvicted;
  Duration loss_time{0};

  STRIPECACHE_FIELDS(key, reason, loss_time)
};

// Stands for lost keys that start with `prefix`. A time of 0 means that there are none.
// The prefix is in the form of EncodeDirectory in node/losses/marker_prefix.h.
struct LossMarker {
  std::string prefix;
  // The latest loss of a key with no slash after the prefix, which is then a directory.
  Duration directory_time{0};
  // The latest loss of a key of which only the prefix is known.
  Duration subtree_time{0};

  STRIPECACHE_FIELDS(prefix, directory_time, subtree_time)
};

// Says that the keys that start with `prefix` and were lost until `time` have been deleted.
struct PrefixDelete {
  std::string prefix;
  Duration time{0};

  STRIPECACHE_FIELDS(prefix, time)
};

// The keys precede the markers, because a key can turn into a marker between two pages.
struct LossCursor {
  bool is_at_markers = false;
  std::string first_key;

  STRIPECACHE_FIELDS(is_at_markers, first_key)
};

// A writer of release 0.3.1 dates a value by its wall clock alone. In a group's values up to
// `last_version`, such a date is at most `lead` ahead of the cluster time of the write.
struct WriterClockLead {
  Version last_version;
  Duration lead{0};

  STRIPECACHE_FIELDS(last_version, lead)
};

struct LossPage {
  std::vector<LostKey> keys;
  std::vector<LossMarker> markers;
  Duration reset_time{0};
  std::optional<LossCursor> next_cursor;
  std::vector<PrefixDelete> prefix_deletes;  // Only in the first page.
  MapRevision reset_revision;                // With reset_time, a GroupFailure.
  WriterClockLead writer_clock_lead;

  STRIPECACHE_FIELDS(keys, markers, reset_time, next_cursor, kAppended, prefix_deletes, kAppended,
                     reset_revision, kAppended, writer_clock_lead)
};

struct ReadLossesRequest {
  static constexpr uint16_t kType = 32;
  static constexpr Role kRole = Role::kNode;
  using Reply = LossPage;

  GroupHeader header;
  LossCursor cursor;

  STRIPECACHE_FIELDS(header, cursor)
};

// From a member that has kept names through the group's reset, to each other member.
struct MergeLossesRequest {
  static constexpr uint16_t kType = 33;
  static constexpr Role kRole = Role::kNode;
  using Reply = EmptyReply;

  GroupHeader header;
  std::vector<LostKey> keys;
  std::vector<LossMarker> markers;
  std::vector<PrefixDelete> prefix_deletes;

  STRIPECACHE_FIELDS(header, keys, markers, kAppended, prefix_deletes)
};

}  // namespace stripecache
