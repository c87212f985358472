// An ordered map of strings that keeps only its latest entries.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace stripecache {

// Not thread-safe.
template <typename T>
class RecentMap {
 public:
  using Entry = std::pair<std::string, T>;

  static constexpr size_t kMaxEntryCount = 65'536;

  RecentMap() = default;
  RecentMap(const RecentMap&) = delete;
  RecentMap& operator=(const RecentMap&) = delete;

  // Replaces any value of `key`, and at the limit removes the entry that was set first.
  void SetValue(std::string_view key, T value) {
    TakeValue(key);
    const auto entry = entries_.emplace(entries_.end(), key, std::move(value));
    index_.emplace(entry->first, entry);
    if (entries_.size() > kMaxEntryCount) TakeValue(entries_.front().first);
  }

  std::optional<T> FindValue(std::string_view key) const {
    const auto position = index_.find(key);
    return position == index_.end() ? std::nullopt : std::optional(position->second->second);
  }

  // Removes the entry.
  std::optional<T> TakeValue(std::string_view key) {
    const auto position = index_.find(key);
    if (position == index_.end()) return std::nullopt;
    const auto entry = position->second;
    std::optional<T> value = std::move(entry->second);
    index_.erase(position);
    entries_.erase(entry);
    return value;
  }

  // Sorted by key.
  std::vector<Entry> ListEntries(std::string_view prefix) const {
    std::vector<Entry> entries;
    for (auto position = index_.lower_bound(prefix);
         position != index_.end() && position->first.starts_with(prefix); ++position) {
      entries.push_back(*position->second);
    }
    return entries;
  }

 private:
  std::list<Entry> entries_;  // The oldest first.
  std::map<std::string_view, typename std::list<Entry>::iterator> index_;
};

}  // namespace stripecache
