// The directories in which a node's groups have lost keys whose names it no longer stores.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "node/losses/key_boundaries.h"
#include "node/losses/marker_prefix.h"
#include "protocol/listing_messages.h"
#include "protocol/loss_messages.h"
#include "storage/crash_safe_map.h"

namespace stripecache {

class InventoryWriter;

struct PrefixLosses {
  LossTimes times;
  uint64_t group_mask = 0;  // The groups that have a part in `times`.
};

// The groups share the markers, because each has only a small part of any directory. Merging makes
// a marker cover more keys, so a query may report a loss that did not occur, but never omits one.
class LossMarkers {
 public:
  uint64_t GetSizeBytes() const { return size_bytes_ + delete_bytes_; }
  KeyBoundaries& GetBoundaries() { return boundaries_; }

  // Marks the directory of `key`, unless `key` ends with a slash.
  void AddKey(GroupIndex group, std::string_view key, Duration loss_time);
  void AddMarker(GroupIndex group, const LossMarker& marker);
  // Call it when `key` gets a record and had neither one nor a name in the LossTable. Removes a
  // marker once such keys are exactly those that it stands for. A writer could forge that, so a key
  // counts only if each token for it also has all keys that the marker covers.
  void RecordRewrite(std::string_view key);
  // Removes the markers that cover only keys with `prefix`.
  void RemovePrefix(std::string_view prefix);
  // Ends the earlier losses in the directory that the prefix names, also for markers that cover
  // other directories or arrive later. Only the latest deletes are kept.
  void AddPrefixDelete(const PrefixDelete& prefix_delete);
  std::vector<PrefixDelete> ListPrefixDeletes() const;
  // Moves the markers of `copy` here, and adds its deletes. Their times are from different clocks,
  // so a delete of one side ends no loss that the other side reports.
  void TakeMarkers(LossMarkers& copy);
  // Adds `step` to the time of each marker and delete.
  void ShiftTimes(Duration step);
  bool IsDirectoryMarked(std::string_view key) const;
  // Removes about a quarter of the next 1,024 markers, by merging the older ones. A merged marker
  // crosses a boundary only after a pass over all markers has found no other way.
  void MergeOldMarkers();

  // Returns the latest time at which `group` may have lost `key`, or 0.
  Duration FindKeyLossTime(GroupIndex group, std::string_view key) const;
  // The same for the groups of `group_mask` and the keys that start with `prefix`.
  PrefixLosses FindPrefixLosses(uint64_t group_mask, std::string_view prefix) const;
  // See ListReply::incomplete_directory. A name that is only partly known ends with "*".
  // If `prefix` ends within a name, a merged marker in its directory that covers it also counts.
  // The result is that for one or more groups of `group_mask`, which it names.
  std::optional<IncompleteDirectory> FindIncompleteDirectory(uint64_t group_mask,
                                                             std::string_view prefix) const;

  // Appends the next markers of `group`. Returns the `first_prefix` of the next page, if any.
  std::optional<std::string> ReadPage(GroupIndex group, std::string_view first_prefix,
                                      std::vector<LossMarker>& page) const;

  void WriteInventory(const InventoryWriter& writer) const;
  [[nodiscard]] bool AdoptInventory(ByteReader& reader);

 private:
  struct Marker {
    Duration directory_time{0};
    Duration subtree_time{0};
    uint64_t group_mask = 0;  // See GetGroupBit.
    // Sums of key hashes: of the lost keys, and of those that got a record since the last loss.
    uint64_t lost_digest = 0;
    uint64_t rewritten_digest = 0;

    Duration GetLatestTime() const { return std::max(directory_time, subtree_time); }
  };
  using PrefixedMarker = std::pair<std::string, Marker>;
  using MarkerMap = CrashSafeMap<std::string, Marker>;

  // Passes the encoded prefixes of the subdirectories that start with `prefix`, one for each size
  // of name that has a marker, while `visit` returns true. `visit` may erase markers.
  void VisitSubdirectoryRanges(std::string_view prefix,
                               absl::FunctionRef<bool(const std::string&)> visit) const;
  MarkerMap::Iterator EraseMarker(MarkerMap::Iterator position);
  void InsertMarker(std::string_view prefix, const Marker& marker);
  // Replaces `markers` with about `max_count` that cover them. Changes nothing, and returns false,
  // if that would remove less than an eighth of the intended number.
  bool ReplaceMarkers(std::vector<PrefixedMarker> markers, size_t max_count,
                      bool crosses_boundaries);
  // Adds to `result` markers that cover the sorted `markers`: at most `max_count`, and more where
  // boundaries divide them unless `crosses_boundaries`.
  void MergeMarkers(std::span<const PrefixedMarker> markers, size_t max_count,
                    bool crosses_boundaries, std::map<std::string_view, Marker>& result);
  // Considers only the markers whose prefix is a prefix of `key`.
  PrefixLosses FindEnclosingLosses(uint64_t group_mask, std::string_view key) const;
  void InsertDelete(std::string_view prefix, Duration time);
  // Returns the time of the latest delete that includes the encoded `prefix`, or 0.
  Duration FindDeleteTime(std::string_view prefix) const;
  // Returns the latest time up to `time` at which a delete of the encoded `prefix` ends no loss.
  Duration LimitDeleteTime(std::string_view prefix, Duration time) const;

  MarkerMap markers_;
  CrashSafeMap<std::string, Duration> delete_times_;  // By encoded directory.
  uint64_t delete_bytes_ = 0;
  KeyBoundaries boundaries_;
  std::string next_merged_prefix_;
  size_t unmergeable_count_ = 0;  // The markers that MergeOldMarkers has visited since a merge.
  Duration latest_time_{0};
  uint64_t size_bytes_ = 0;
};

}  // namespace stripecache
