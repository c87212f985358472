#include "node/losses/loss_markers.h"

#include <xxhash.h>

#include <algorithm>

#include "common/units.h"
#include "node/store/inventory_writer.h"

namespace stripecache {
namespace {

// Limits on the markers that one call visits.
constexpr size_t kMergeWindowCount = 1024;
constexpr size_t kMaxQueryCount = 8192;
constexpr size_t kMaxPageScanCount = 32768;
// An eighth of the smallest LossTable.
constexpr uint64_t kMaxDeleteBytes = 64 * kKiB;

uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// S3 clients write an empty value to the key of a directory, which no reader takes for a file.
bool IsFileKey(std::string_view key) { return !key.ends_with('/'); }

size_t GetCommonPrefixSize(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

// Returns the position of the longest prefix of `key` in `markers` that satisfies `is_match`.
template <typename Map, typename Predicate>
auto FindEnclosingMarker(Map& markers, std::string_view key, Predicate is_match) {
  for (auto position = markers.upper_bound(key); position != markers.begin();) {
    const auto& [prefix, marker] = *--position;
    if (!key.starts_with(prefix)) {
      // Any earlier marker that encloses `key` also encloses this one.
      position = markers.upper_bound(key.substr(0, GetCommonPrefixSize(key, prefix)));
    } else if (is_match(prefix, marker)) {
      return position;
    }
  }
  return markers.end();
}

}  // namespace

void LossMarkers::AddKey(GroupIndex group, std::string_view key, Duration loss_time) {
  if (!IsFileKey(key)) return;
  const std::string directory = EncodeDirectory(key);
  // The loss follows every known delete, whatever the clocks say.
  InsertMarker(directory,
               {.directory_time = std::max(loss_time, FindDeleteTime(directory) + Duration(1)),
                .group_mask = GetGroupBit(group),
                .lost_digest = HashKey(key)});
}

void LossMarkers::AddMarker(GroupIndex group, const LossMarker& marker) {
  if (std::max(marker.directory_time, marker.subtree_time) <= FindDeleteTime(marker.prefix)) return;
  // The source's digest includes groups that this node lacks, so no rewrite may match this one.
  InsertMarker(marker.prefix, {marker.directory_time, marker.subtree_time, GetGroupBit(group),
                               /*lost_digest=*/1});
}

void LossMarkers::RecordRewrite(std::string_view key) {
  if (markers_.empty() || !IsFileKey(key)) return;
  const std::string directory = EncodeDirectory(key);
  const auto position =
      FindEnclosingMarker(markers_, directory, [&](std::string_view prefix, const Marker& marker) {
        return prefix == directory || marker.subtree_time > 0s;
      });
  if (position == markers_.end() || boundaries_.IsMarkerWider(position->first, key)) return;
  Marker& marker = position->second;
  marker.rewritten_digest += HashKey(key);
  if (marker.rewritten_digest == marker.lost_digest) EraseMarker(position);
}

void LossMarkers::RemovePrefix(std::string_view prefix) {
  const auto erase_range = [this](const std::string& start) {
    auto position = markers_.lower_bound(start);
    while (position != markers_.end() && position->first.starts_with(start)) {
      position = EraseMarker(position);
    }
    return true;
  };
  if (GetDirectory(prefix) == prefix) {
    erase_range(EncodeDirectory(prefix));
  } else {
    VisitSubdirectoryRanges(prefix, erase_range);
  }
}

void LossMarkers::AddPrefixDelete(const PrefixDelete& prefix_delete) {
  const std::string& prefix = prefix_delete.prefix;
  InsertDelete(EncodeDirectory(GetDirectory(prefix) == prefix ? prefix : prefix + '/'),
               prefix_delete.time);
}

std::vector<PrefixDelete> LossMarkers::ListPrefixDeletes() const {
  std::vector<PrefixDelete> deletes;
  for (const auto& [prefix, time] : delete_times_)
    deletes.push_back({DecodeDirectory(prefix), time});
  return deletes;
}

void LossMarkers::TakeMarkers(LossMarkers& copy) {
  std::vector<std::pair<std::string_view, Duration>> copied_deletes;
  for (const auto& [prefix, time] : copy.delete_times_)
    copied_deletes.emplace_back(prefix, LimitDeleteTime(prefix, time));
  if (!copy.markers_.empty()) {
    for (auto& [prefix, time] : delete_times_)
      static_cast<Duration&>(time) = copy.LimitDeleteTime(prefix, time);
  }
  for (const auto& [prefix, time] : copied_deletes) InsertDelete(prefix, time);
  for (const auto& [prefix, marker] : copy.markers_) InsertMarker(prefix, marker);
  copy.RemovePrefix("");
}

Duration LossMarkers::LimitDeleteTime(std::string_view prefix, Duration time) const {
  const Duration known_time = FindDeleteTime(prefix);
  if (time <= known_time) return time;
  const auto exclude_marker = [&](const Marker& marker) {
    for (const Duration loss_time : {marker.subtree_time, marker.GetLatestTime()}) {
      if (loss_time > known_time) time = std::min(time, loss_time - Duration(1));
    }
  };
  FindEnclosingMarker(markers_, prefix, [&](std::string_view /*prefix*/, const Marker& marker) {
    if (marker.subtree_time > 0s) exclude_marker(marker);
    return false;
  });
  for (auto position = markers_.lower_bound(prefix);
       position != markers_.end() && position->first.starts_with(prefix); ++position) {
    exclude_marker(position->second);
  }
  return time;
}

void LossMarkers::InsertDelete(std::string_view prefix, Duration time) {
  if (time <= FindDeleteTime(prefix)) return;
  const auto [entry, is_new] = delete_times_.try_emplace(std::string(prefix), time);
  static_cast<Duration&>(entry->second) = time;
  if (is_new) delete_bytes_ += GetLossEntryBytes(prefix);
  for (auto position = markers_.lower_bound(prefix);
       position != markers_.end() && position->first.starts_with(prefix);) {
    position =
        position->second.GetLatestTime() <= time ? EraseMarker(position) : std::next(position);
  }
  while (delete_bytes_ > kMaxDeleteBytes) {
    const auto oldest = std::min_element(
        delete_times_.begin(), delete_times_.end(),
        [](const auto& left, const auto& right) { return left.second < right.second; });
    delete_bytes_ -= GetLossEntryBytes(oldest->first);
    delete_times_.erase(oldest);
  }
}

Duration LossMarkers::FindDeleteTime(std::string_view prefix) const {
  Duration latest_time{0};
  FindEnclosingMarker(delete_times_, prefix, [&](std::string_view /*prefix*/, Duration time) {
    latest_time = std::max(latest_time, time);
    return false;
  });
  return latest_time;
}

void LossMarkers::ShiftTimes(Duration step) {
  const auto shift_time = [step](Duration& time) {
    if (time > 0s) time += step;
  };
  // In this order, a crash leaves no delete after a marker that followed it.
  for (auto& [prefix, marker] : markers_) {
    shift_time(marker.directory_time);
    shift_time(marker.subtree_time);
  }
  for (auto& [prefix, time] : delete_times_) shift_time(time);
  shift_time(latest_time_);
}

bool LossMarkers::IsDirectoryMarked(std::string_view key) const {
  return markers_.contains(EncodeDirectory(key));
}

void LossMarkers::MergeOldMarkers() {
  if (markers_.empty()) return;
  std::vector<PrefixedMarker> window;
  auto position = markers_.lower_bound(next_merged_prefix_);
  while (window.size() < std::min(kMergeWindowCount, markers_.size())) {
    if (position == markers_.end()) position = markers_.begin();
    window.emplace_back(*position++);
  }
  next_merged_prefix_ = window.back().first;

  // A marker affects only datasets that are older than it, so an old one may cover more of them.
  std::stable_sort(window.begin(), window.end(), [](const auto& left, const auto& right) {
    return left.second.GetLatestTime() < right.second.GetLatestTime();
  });
  const std::vector older_half(window.begin(), window.begin() + std::ssize(window) / 2 + 1);
  const size_t max_older_count = (older_half.size() + 1) / 2;
  // The older half can consist of the only markers of many teams.
  if (!ReplaceMarkers(older_half, max_older_count, /*crosses_boundaries=*/false) &&
      !ReplaceMarkers(window, window.size() - window.size() / 4, /*crosses_boundaries=*/false)) {
    unmergeable_count_ += window.size();
    if (unmergeable_count_ < markers_.size()) return;
    ReplaceMarkers(older_half, max_older_count, /*crosses_boundaries=*/true);
  }
  unmergeable_count_ = 0;
}

bool LossMarkers::ReplaceMarkers(std::vector<PrefixedMarker> markers, size_t max_count,
                                 bool crosses_boundaries) {
  std::ranges::sort(markers, {}, &PrefixedMarker::first);
  std::map<std::string_view, Marker> merged;
  MergeMarkers(markers, max_count, crosses_boundaries, merged);
  if (8 * (markers.size() - merged.size()) < markers.size() - max_count) return false;
  // In this order, some marker covers each loss at every instant, and so after a crash.
  for (const auto& [prefix, marker] : merged) {
    if (std::ranges::binary_search(markers, prefix, {}, &PrefixedMarker::first)) {
      static_cast<Marker&>(markers_.find(prefix)->second) = marker;
    } else {
      InsertMarker(prefix, marker);
    }
  }
  for (const auto& [prefix, marker] : markers) {
    if (!merged.contains(prefix)) EraseMarker(markers_.find(prefix));
  }
  return true;
}

Duration LossMarkers::FindKeyLossTime(GroupIndex group, std::string_view key) const {
  return FindEnclosingLosses(GetGroupBit(group), EncodeDirectory(key)).times.direct_time;
}

PrefixLosses LossMarkers::FindPrefixLosses(uint64_t group_mask, std::string_view prefix) const {
  PrefixLosses losses = FindEnclosingLosses(group_mask, EncodeDirectory(prefix));
  const auto add_nested_loss = [&](Duration time, uint64_t marker_mask) {
    if (time == 0s || (marker_mask & group_mask) == 0) return;
    losses.times.RaiseTimes({.nested_time = time});
    losses.group_mask |= marker_mask & group_mask;
  };
  size_t visited_count = 0;
  VisitSubdirectoryRanges(prefix, [&](const std::string& start) {
    const PrefixLosses enclosing = FindEnclosingLosses(group_mask, start);
    add_nested_loss(enclosing.times.nested_time, enclosing.group_mask);
    for (auto position = markers_.lower_bound(start);
         position != markers_.end() && position->first.starts_with(start); ++position) {
      if (++visited_count > kMaxQueryCount) {
        add_nested_loss(latest_time_, group_mask);
        return false;
      }
      add_nested_loss(position->second.GetLatestTime(), position->second.group_mask);
    }
    return true;
  });
  return losses;
}

std::optional<IncompleteDirectory> LossMarkers::FindIncompleteDirectory(
    uint64_t group_mask, std::string_view prefix) const {
  std::optional<IncompleteDirectory> found;
  const auto own = markers_.find(EncodeDirectory(prefix));
  if (const uint64_t mask = own != markers_.end() ? own->second.group_mask & group_mask : 0) {
    if (own->second.directory_time > 0s) return {{std::string(GetDirectory(prefix)), mask}};
    if (GetDirectory(prefix) == prefix) return {{std::string(prefix) + '*', mask}};
  }
  size_t visited_count = 0;
  VisitSubdirectoryRanges(prefix, [&](const std::string& start) {
    for (auto position = markers_.lower_bound(start);
         position != markers_.end() && position->first.starts_with(start); ++position) {
      // The groups of the visited markers report those.
      if (++visited_count > kMaxQueryCount) return false;
      if (const uint64_t mask = position->second.group_mask & group_mask) {
        found = {DecodeDirectory(position->first), mask};
        return false;
      }
    }
    return true;
  });
  if (found || GetDirectory(prefix) == prefix) return found;

  // The prefix selects some subdirectories of a directory in which markers were merged. A marker
  // above that directory is no evidence, because it also covers new directories.
  const std::string own_prefix = EncodeDirectory(prefix);
  const auto find_merged_marker = [&](const std::string& start) {
    const Duration delete_time = FindDeleteTime(start);
    const auto merged = FindEnclosingMarker(
        markers_, start, [&](std::string_view marker_prefix, const Marker& marker) {
          return marker_prefix.size() >= own_prefix.size() && marker.subtree_time > delete_time &&
                 (marker.group_mask & group_mask) != 0;
        });
    if (merged != markers_.end())
      found = {DecodeDirectory(merged->first), merged->second.group_mask & group_mask};
    return !found;
  };
  if (find_merged_marker(own_prefix)) VisitSubdirectoryRanges(prefix, find_merged_marker);
  if (found && !found->directory.ends_with('*')) found->directory.push_back('*');
  return found;
}

std::optional<std::string> LossMarkers::ReadPage(GroupIndex group, std::string_view first_prefix,
                                                 std::vector<LossMarker>& page) const {
  size_t visited_count = 0;
  for (auto position = markers_.lower_bound(first_prefix); position != markers_.end(); ++position) {
    const auto& [prefix, marker] = *position;
    if (++visited_count > kMaxPageScanCount || page.size() == kMaxListedKeyCount) return prefix;
    if ((marker.group_mask & GetGroupBit(group)) != 0) {
      page.push_back({prefix, marker.directory_time, marker.subtree_time});
    }
  }
  return {};
}

void LossMarkers::WriteInventory(const InventoryWriter& writer) const {
  const auto write_marker = [&](const std::string& prefix, const Marker& marker) {
    writer.WriteValues(true);
    writer.WriteList(prefix);
    writer.WriteValues(marker.directory_time, marker.subtree_time, marker.group_mask,
                       marker.lost_digest, marker.rewritten_digest);
  };
  // A delete is encoded as a marker of no group.
  delete_times_.VisitEntries([&](const std::string& prefix, Duration time) {
    write_marker(prefix, {.directory_time = time});
  });
  markers_.VisitEntries(write_marker);
  writer.WriteValues(false);
}

bool LossMarkers::AdoptInventory(ByteReader& reader) {
  for (std::optional<std::string> prefix; reader.ReadFields(prefix);) {
    if (!prefix) return true;
    Marker marker;
    if (!reader.ReadFields(marker.directory_time, marker.subtree_time, marker.group_mask,
                           marker.lost_digest, marker.rewritten_digest)) {
      break;
    }
    if (marker.group_mask != 0) {
      InsertMarker(*prefix, marker);
    } else if (marker.subtree_time == 0s) {
      InsertDelete(*prefix, marker.directory_time);
    }
  }
  return false;
}

void LossMarkers::VisitSubdirectoryRanges(std::string_view prefix,
                                          absl::FunctionRef<bool(const std::string&)> visit) const {
  const std::string directory = EncodeDirectory(prefix);
  const std::string_view name_prefix = prefix.substr(GetDirectory(prefix).size());
  for (size_t size = std::min(name_prefix.size(), kMaxEncodedSize); size <= kMaxEncodedSize;
       ++size) {
    const auto position = markers_.lower_bound(directory + static_cast<char>(size));
    if (position == markers_.end() || !position->first.starts_with(directory)) return;
    size = static_cast<uint8_t>(position->first[directory.size()]);
    if (!visit(position->first.substr(0, directory.size() + 1).append(name_prefix))) return;
  }
}

LossMarkers::MarkerMap::Iterator LossMarkers::EraseMarker(MarkerMap::Iterator position) {
  size_bytes_ -= GetLossEntryBytes(position->first);
  return markers_.erase(position);
}

void LossMarkers::InsertMarker(std::string_view prefix, const Marker& marker) {
  const auto [position, is_new] = markers_.try_emplace(std::string(prefix), marker);
  latest_time_ = std::max(latest_time_, marker.GetLatestTime());
  if (is_new) {
    size_bytes_ += GetLossEntryBytes(prefix);
    return;
  }
  Marker& stored = position->second;
  stored.directory_time = std::max(stored.directory_time, marker.directory_time);
  stored.subtree_time = std::max(stored.subtree_time, marker.subtree_time);
  stored.group_mask |= marker.group_mask;
  stored.lost_digest += marker.lost_digest;
  // The earlier rewrites may include the keys that `marker` reports as lost.
  stored.rewritten_digest = 0;
}

// Divides `max_count` among the branches of the prefix tree with max-min fairness, so that a job
// with many directories coarsens only its own markers.
void LossMarkers::MergeMarkers(std::span<const PrefixedMarker> markers, size_t max_count,
                               bool crosses_boundaries,
                               std::map<std::string_view, Marker>& result) {
  if (markers.size() <= max_count) {
    result.insert(markers.begin(), markers.end());
    return;
  }
  const size_t common_size = GetCommonPrefixSize(markers.front().first, markers.back().first);
  std::vector<std::span<const PrefixedMarker>> branches;
  for (size_t first = 0, end = 1; end <= markers.size(); ++end) {
    if (end == markers.size() ||
        GetCommonPrefixSize(markers[first].first, markers[end].first) == common_size) {
      branches.push_back(markers.subspan(first, end - first));
      first = end;
    }
  }
  const std::string_view common_prefix =
      std::string_view(markers.front().first).substr(0, common_size);
  if (branches.size() > max_count &&
      (crosses_boundaries || !boundaries_.DividesMarker(common_prefix))) {
    Marker merged;
    for (const auto& [prefix, marker] : markers) {
      merged.subtree_time = std::max(merged.subtree_time, marker.GetLatestTime());
      merged.group_mask |= marker.group_mask;
      merged.lost_digest += marker.lost_digest;
      if (prefix.size() == common_size) merged.directory_time = marker.directory_time;
    }
    result.emplace(common_prefix, merged);
    return;
  }
  std::stable_sort(branches.begin(), branches.end(),
                   [](auto left, auto right) { return left.size() < right.size(); });
  for (size_t index = 0; index < branches.size(); ++index) {
    const size_t count =
        std::clamp<size_t>(max_count / (branches.size() - index), 1, branches[index].size());
    MergeMarkers(branches[index], count, crosses_boundaries, result);
    max_count -= std::min(count, max_count);
  }
}

PrefixLosses LossMarkers::FindEnclosingLosses(uint64_t group_mask, std::string_view key) const {
  PrefixLosses losses;
  const Duration delete_time = FindDeleteTime(key);
  FindEnclosingMarker(markers_, key, [&](std::string_view prefix, const Marker& marker) {
    const Duration direct_time = prefix == key ? marker.GetLatestTime() : marker.subtree_time;
    if ((marker.group_mask & group_mask) != 0 && marker.GetLatestTime() > delete_time &&
        direct_time > 0s) {
      losses.times.RaiseTimes({direct_time, marker.subtree_time});
      losses.group_mask |= marker.group_mask & group_mask;
    }
    return false;
  });
  return losses;
}

}  // namespace stripecache
