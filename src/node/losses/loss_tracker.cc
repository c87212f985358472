#include "node/losses/loss_tracker.h"

namespace stripecache {

void LossTracker::RecordLoss(GroupIndex group, std::string_view key, RecordKind kind) {
  table_.AddKey(group, {std::string(key), kind, GetWallTime()});
  ShrinkTable();
}

void LossTracker::RecordDiscard(GroupIndex group, bool keeps_names) {
  if (!keeps_names) return table_.RemoveGroup(group);
  table_.RemoveReset(group);
  const GroupStore* store = groups_.FindGroup(group);
  if (store == nullptr) return;
  const uint64_t limit_bytes = LossTable::GetLimitBytes(totals_.chunk_bytes);
  const Duration now = GetWallTime();
  // A key without a record counts too, because the chunks of a crashed predecessor have none.
  store->VisitEntries("", [&](const EntryView& entry) {
    if (entry.kind != RecordKind::kDeleted)
      table_.AddKeyWithinLimit(group, {std::string(entry.key), RecordKind::kLost, now},
                               limit_bytes);
    return true;
  });
}

void LossTracker::RecordPrefixDelete(std::string_view prefix) {
  LossMarkers& markers = table_.GetMarkers();
  // A merged marker, or one that is copied from a member that misses the delete, outlives it.
  if (markers.GetSizeBytes() > 0) markers.AddPrefixDelete({std::string(prefix), GetWallTime()});
  markers.RemovePrefix(prefix);
}

void LossTracker::MergeLosses(GroupIndex group, const LossPage& page) {
  LossMarkers copied_markers;
  MergePage(group, page, copied_markers);
  MergeMarkers(copied_markers);
}

void LossTracker::MergePage(GroupIndex group, const LossPage& page, LossMarkers& copied_markers) {
  constexpr uint64_t kMaxCopiedBytes = 256 * kKiB;
  const GroupStore* store = groups_.FindGroup(group);
  for (const LostKey& key : page.keys) {
    if (store == nullptr || !store->FindEntry(key.key)) table_.AddKey(group, key);
    ShrinkTable();
  }
  for (const PrefixDelete& prefix_delete : page.prefix_deletes)
    copied_markers.AddPrefixDelete(prefix_delete);
  for (const LossMarker& marker : page.markers) copied_markers.AddMarker(group, marker);
  if (copied_markers.GetSizeBytes() > kMaxCopiedBytes) MergeMarkers(copied_markers);
  if (page.reset_time > 0s) table_.AddReset(group, {page.reset_time, page.reset_revision});
}

void LossTracker::MergeMarkers(LossMarkers& copied_markers) {
  const uint64_t copied_count = copied_markers.GetSizeBytes() / GetLossEntryBytes("");
  table_.GetMarkers().TakeMarkers(copied_markers);
  for (uint64_t count = 0; count < copied_count; ++count) ShrinkTable();
}

void LossTracker::ShrinkTable() {
  table_.ShrinkTowardLimit(LossTable::GetLimitBytes(totals_.chunk_bytes), GetWallTime());
}

}  // namespace stripecache
