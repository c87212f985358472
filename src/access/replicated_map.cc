#include "access/replicated_map.h"

#include <xxhash.h>

#include <algorithm>

namespace stripecache {
namespace {

constexpr size_t kMaxRecentChangeCount = 1024;

uint64_t HashEntry(const AccessEntry& entry) {
  const std::string bytes = Serialize(entry);
  return XXH3_64bits(bytes.data(), bytes.size());
}

// A tombstone wins a tie.
bool IsLater(const AccessEntry& left, const AccessEntry& right) {
  return left.stamp != right.stamp ? left.stamp > right.stamp : left.value < right.value;
}

}  // namespace

std::vector<std::string> ReplicatedMap::MergeEntries(std::span<const AccessEntry> entries) {
  std::vector<std::string> changed_keys;
  for (const AccessEntry& entry : entries) {
    const uint64_t previous_digest = digest_;
    if (const auto position = entries_.find(entry.key); position != entries_.end()) {
      if (!IsLater(entry, position->second)) continue;
      EraseEntry(position);
    }
    InsertEntry(entry);
    if (tombstones_.size() > kMaxTombstoneCount)
      EraseEntry(entries_.find(tombstones_.begin()->second));
    if (digest_ == previous_digest) continue;
    ++revision_;
    recent_changes_.push_back({previous_digest, entry.key});
    if (recent_changes_.size() > kMaxRecentChangeCount) recent_changes_.pop_front();
    changed_keys.push_back(entry.key);
  }
  return changed_keys;
}

const AccessEntry* ReplicatedMap::FindEntry(std::string_view key) const {
  const auto position = entries_.find(key);
  return position == entries_.end() ? nullptr : &position->second;
}

std::optional<uint64_t> ReplicatedMap::FindRevision(uint64_t digest) const {
  if (digest == digest_) return revision_;
  const auto change =
      std::find_if(recent_changes_.rbegin(), recent_changes_.rend(),
                   [=](const Change& recent) { return recent.previous_digest == digest; });
  if (change == recent_changes_.rend()) return std::nullopt;
  return revision_ - 1 - (change - recent_changes_.rbegin());
}

std::vector<AccessEntry> ReplicatedMap::ListChangesAfter(uint64_t revision) const {
  std::vector<AccessEntry> entries;
  for (size_t index = recent_changes_.size() - (revision_ - revision);
       index < recent_changes_.size(); ++index) {
    if (const AccessEntry* entry = FindEntry(recent_changes_[index].key)) entries.push_back(*entry);
  }
  return entries;
}

std::vector<AccessEntry> ReplicatedMap::ListEntries(
    std::span<const AccessEntry> known_entries) const {
  std::vector<AccessEntry> entries;
  for (const auto& [key, entry] : entries_) {
    const auto known = std::ranges::lower_bound(known_entries, key, {}, &AccessEntry::key);
    if (known == known_entries.end() || known->key != key || IsLater(entry, *known))
      entries.push_back(entry);
  }
  return entries;
}

void ReplicatedMap::InsertEntry(const AccessEntry& entry) {
  const std::string& key = entries_.emplace(entry.key, entry).first->first;
  if (entry.value.empty()) tombstones_.emplace(entry.stamp, key);
  highest_stamp_ = std::max(highest_stamp_, entry.stamp);
  value_bytes_ += entry.value.size();
  digest_ += HashEntry(entry);
}

void ReplicatedMap::EraseEntry(EntryMap::iterator position) {
  const AccessEntry& entry = position->second;
  tombstones_.erase({entry.stamp, entry.key});
  value_bytes_ -= entry.value.size();
  digest_ -= HashEntry(entry);
  entries_.erase(position);
}

}  // namespace stripecache
