// A map whose copies converge, in whatever order they exchange entries.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/access_messages.h"

namespace stripecache {

// A merge only ever replaces an entry by a later one, so an old copy undoes nothing.
class ReplicatedMap {
 public:
  // Beyond this count, the oldest tombstones go. Only a copy that is older than one of those could
  // bring its entry back.
  static constexpr size_t kMaxTombstoneCount = 16384;

  // Returns the keys that have changed.
  std::vector<std::string> MergeEntries(std::span<const AccessEntry> entries);

  bool empty() const { return entries_.empty(); }
  // Returns null if there is not even a tombstone.
  const AccessEntry* FindEntry(std::string_view key) const;
  uint64_t GetHighestStamp() const { return highest_stamp_; }
  // Of the entries that are no tombstones.
  uint64_t GetValueBytes() const { return value_bytes_; }

  // Equal for equal contents, and 0 for none.
  uint64_t GetDigest() const { return digest_; }
  // Counts the changes of this copy.
  uint64_t GetRevision() const { return revision_; }
  // Returns the revision at which this copy had `digest`, if that is recent.
  std::optional<uint64_t> FindRevision(uint64_t digest) const;
  // Requires a result of FindRevision.
  std::vector<AccessEntry> ListChangesAfter(uint64_t revision) const;
  // Returns the entries that are not among `known_entries`, which is an earlier result, of any
  // copy.
  std::vector<AccessEntry> ListEntries(std::span<const AccessEntry> known_entries = {}) const;

 private:
  struct Change {
    uint64_t previous_digest = 0;
    std::string key;
  };
  using EntryMap = std::map<std::string, AccessEntry, std::less<>>;

  void InsertEntry(const AccessEntry& entry);
  void EraseEntry(EntryMap::iterator position);

  EntryMap entries_;
  std::set<std::pair<uint64_t, std::string_view>> tombstones_;  // Stamps, and keys of entries_.
  uint64_t highest_stamp_ = 0;
  uint64_t value_bytes_ = 0;
  uint64_t digest_ = 0;
  uint64_t revision_ = 0;
  std::deque<Change> recent_changes_;  // One for each revision.
};

}  // namespace stripecache
