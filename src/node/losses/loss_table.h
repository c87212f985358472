// Remembers the keys whose values were evicted, expired or lost, after their tombstones are gone.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <utility>

#include "node/losses/loss_markers.h"
#include "node/store/directory_filter.h"
#include "storage/crash_safe_map.h"

namespace stripecache {

// Listings use it to tell an incomplete dataset from a smaller one. It affects no get or write.
// Keys that exceed the memory limit become LossMarkers. All times are cluster times. See
// journal/dataset-losses.md.
class LossTable {
 public:
  // Adds each new key to `filter`, if there is one.
  explicit LossTable(DirectoryFilter* filter = nullptr) : filter_(filter) {}

  // Returns the memory limit for a node that stores `chunk_bytes`.
  static uint64_t GetLimitBytes(uint64_t chunk_bytes);
  uint64_t GetSizeBytes() const { return key_bytes_ + markers_.GetSizeBytes(); }
  size_t GetKeyCount() const { return keys_.size(); }
  bool empty() const { return GetSizeBytes() == 0 && failures_.empty() && writer_leads_.empty(); }
  // Does a bounded amount of work, which exceeds what one AddKey makes necessary. Many
  // KeyBoundaries raise the limit.
  void ShrinkTowardLimit(uint64_t limit_bytes, Duration now);

  void AddKey(GroupIndex group, LostKey key);
  // Like AddKey, but marks only the directory if the key would exceed `limit_bytes`. That is much
  // faster than displacing an older key.
  void AddKeyWithinLimit(GroupIndex group, LostKey key, uint64_t limit_bytes);
  // Call it when a key without a record gets one, which then tells its state.
  void RemoveKey(GroupIndex group, std::string_view key);
  // Removes the group's keys that start with `prefix`.
  void RemoveKeys(GroupIndex group, std::string_view prefix);
  // Visits the keys from `first_key` on in order, while `visit` returns true.
  void VisitKeys(GroupIndex group, std::string_view first_key,
                 absl::FunctionRef<bool(LostKey)> visit) const;
  LossMarkers& GetMarkers() { return markers_; }
  const LossMarkers& GetMarkers() const { return markers_; }

  // Records a report that the group has lost all its keys.
  void AddReset(GroupIndex group, const GroupFailure& failure);
  // The result is zero if no reset is known.
  GroupFailure GetFailure(GroupIndex group) const;
  // Removes the group's failure and its WriterClockLead.
  void RemoveGeneration(GroupIndex group);
  // Also removes the group's keys.
  void RemoveGroup(GroupIndex group);

  // Raises each field of the group's lead.
  void AddWriterClockLead(GroupIndex group, const WriterClockLead& lead);
  // The result is zero if no writer's clock was ahead.
  WriterClockLead GetWriterClockLead(GroupIndex group) const;
  // Adds `step` to the time of each marker, prefix delete and failure.
  void ShiftTimes(Duration step);

  LossPage ReadPage(GroupIndex group, LossCursor cursor) const;

  // Neither allocates nor locks.
  void WriteInventory(const InventoryWriter& writer) const;
  [[nodiscard]] bool AdoptInventory(ByteReader& reader);

 private:
  struct Loss {
    RecordKind reason = RecordKind::kEvicted;
    Duration time{0};
  };
  using GroupKey = std::pair<GroupIndex, std::string>;
  using KeyMap = CrashSafeMap<GroupKey, Loss>;

  uint64_t RaiseLimit(uint64_t limit_bytes);
  void ReplaceOldKeyWithMarker(Duration now);
  KeyMap::Iterator EraseKey(KeyMap::Iterator position);

  DirectoryFilter* const filter_;
  KeyMap keys_;
  uint64_t key_bytes_ = 0;
  GroupKey last_sampled_key_;
  LossMarkers markers_;
  CrashSafeMap<GroupIndex, GroupFailure> failures_;
  CrashSafeMap<GroupIndex, WriterClockLead> writer_leads_;
};

}  // namespace stripecache
