#include "node/losses/loss_tracker.h"

#include <algorithm>

#include "node/store/inventory_writer.h"

namespace stripecache {

void LossTracker::WriteInventory(const InventoryWriter& writer) const {
  table_.WriteInventory(writer);
  // The successor has the same monotonic clock.
  if (const std::optional<Duration> origin_time = clock_.GetTime(TimePoint())) {
    writer.WriteValues(true, *origin_time);
  } else {
    writer.WriteValues(false);
  }
}

bool LossTracker::AdoptInventory(ByteReader& reader) {
  if (!table_.AdoptInventory(reader)) return false;
  // The inventory of release 0.3.1 has no clock.
  if (std::optional<Duration> origin_time; reader.ReadFields(origin_time) && origin_time)
    clock_.SetTime(TimePoint(), *origin_time);
  return true;
}

Duration LossTracker::GetLossTime() const {
  const std::optional<Duration> time = clock_.GetTime(environment_.GetTime());
  return time ? *time : environment_.GetWallTime().time_since_epoch();
}

Duration LossTracker::SynchronizeClock(const ClockReading& reading) {
  if (reading.time <= 0s) return 0s;
  const TimePoint now = environment_.GetTime();
  if (const std::optional<Duration> time = clock_.GetTime(now)) {
    const Duration step = std::max<Duration>(IgnoreSmallDifference(reading.time - *time), 0s);
    if (step > 0s) table_.ShiftTimes(step);
    clock_.SetTime(now, std::clamp(*time, reading.time, reading.time + reading.round_trip));
    return step;
  }
  const Duration time = reading.EstimateTime(environment_.GetWallTime());
  clock_.SetTime(now, time);
  // RecordValue has not seen the values of a predecessor of release 0.3.1. Their writers have
  // raised each group's clock to their wall time.
  groups_.VisitGroups([&](GroupIndex group, const GroupStore& store) {
    const Version& clock = store.GetVersions().clock;
    const std::chrono::microseconds writer_time(
        std::min<uint64_t>(clock.counter, Duration::max() / 1us));
    table_.AddWriterClockLead(group, {clock, writer_time - time});
  });
  return 0s;
}

void LossTracker::RecordValue(GroupIndex group, const Record& record) {
  const RecordExtension extension = ParseRecordExtension(record.extension);
  if (extension.map_stamp.IsKnown()) return;
  const Duration now = GetLossTime();
  if (extension.creation_time > now)
    table_.AddWriterClockLead(group, {record.version, extension.creation_time - now});
}

Duration LossTracker::GetClockLead(GroupIndex group, const Version& version,
                                   const RecordExtension& extension) const {
  if (extension.map_stamp.IsKnown()) return extension.clock_lead;
  const WriterClockLead lead = table_.GetWriterClockLead(group);
  return version <= lead.last_version ? lead.lead : 0s;
}

void LossTracker::RecordLoss(GroupIndex group, std::string_view key, RecordKind kind) {
  table_.AddKey(group, {std::string(key), kind, GetLossTime()});
  ShrinkTable();
}

void LossTracker::RecordDiscard(GroupIndex group, bool keeps_names) {
  if (!keeps_names) return table_.RemoveGroup(group);
  table_.RemoveGeneration(group);
  const GroupStore* store = groups_.FindGroup(group);
  if (store == nullptr) return;
  const uint64_t limit_bytes = LossTable::GetLimitBytes(totals_.chunk_bytes);
  const Duration now = GetLossTime();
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
  if (markers.GetSizeBytes() > 0) markers.AddPrefixDelete({std::string(prefix), GetLossTime()});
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
  table_.AddWriterClockLead(group, page.writer_clock_lead);
}

void LossTracker::MergeMarkers(LossMarkers& copied_markers) {
  const uint64_t copied_count = copied_markers.GetSizeBytes() / GetLossEntryBytes("");
  table_.GetMarkers().TakeMarkers(copied_markers);
  for (uint64_t count = 0; count < copied_count; ++count) ShrinkTable();
}

void LossTracker::ShrinkTable() {
  table_.ShrinkTowardLimit(LossTable::GetLimitBytes(totals_.chunk_bytes), GetLossTime());
}

}  // namespace stripecache
