#include "node/losses/loss_table.h"

#include <algorithm>

#include "common/units.h"
#include "node/store/inventory_writer.h"
#include "protocol/cluster_clock.h"

namespace stripecache {
namespace {

constexpr int kSampleCount = 16;
// Suffices for about 14,000 prefixes of namespaces and tokens.
constexpr uint64_t kMaxBoundaryBytes = 8 * kMiB;
// A key whose directory has a marker says little more than that marker, so it goes earlier.
constexpr double kMarkedAgeFactor = 16;

}  // namespace

uint64_t LossTable::GetLimitBytes(uint64_t chunk_bytes) {
  // A reload copies the table while the node is paused, hence the upper bound.
  return std::clamp<uint64_t>(chunk_bytes / 256, 512 * kKiB, 32 * kMiB);
}

void LossTable::ShrinkTowardLimit(uint64_t limit_bytes, Duration now) {
  // The longest key takes the memory of 11 short ones.
  constexpr int kMaxStepCount = 32;
  limit_bytes = RaiseLimit(limit_bytes);
  for (int step = 0; step < kMaxStepCount && GetSizeBytes() > limit_bytes; ++step) {
    if (markers_.GetSizeBytes() > limit_bytes / 2) return markers_.MergeOldMarkers();
    ReplaceOldKeyWithMarker(now);
  }
}

void LossTable::AddKey(GroupIndex group, LostKey key) {
  const uint64_t size_bytes = GetLossEntryBytes(key.key);
  if (filter_ != nullptr) filter_->AddKey(key.key);
  if (keys_.try_emplace({group, std::move(key.key)}, Loss{key.reason, key.loss_time}).second) {
    key_bytes_ += size_bytes;
  }
}

void LossTable::AddKeyWithinLimit(GroupIndex group, LostKey key, uint64_t limit_bytes) {
  if (GetSizeBytes() + GetLossEntryBytes(key.key) <= RaiseLimit(limit_bytes)) {
    AddKey(group, std::move(key));
  } else if (!keys_.contains({group, key.key})) {
    markers_.AddKey(group, key.key, key.loss_time);
    ShrinkTowardLimit(limit_bytes, key.loss_time);
  }
}

void LossTable::RemoveKey(GroupIndex group, std::string_view key) {
  const auto found = keys_.empty() ? keys_.end() : keys_.find({group, std::string(key)});
  if (found != keys_.end()) {
    EraseKey(found);
  } else {
    markers_.RecordRewrite(key);
  }
}

void LossTable::RemoveKeys(GroupIndex group, std::string_view prefix) {
  auto position = keys_.lower_bound({group, std::string(prefix)});
  while (position != keys_.end() && position->first.first == group &&
         position->first.second.starts_with(prefix)) {
    position = EraseKey(position);
  }
}

void LossTable::VisitKeys(GroupIndex group, std::string_view first_key,
                          absl::FunctionRef<bool(LostKey)> visit) const {
  for (auto position = keys_.lower_bound({group, std::string(first_key)});
       position != keys_.end() && position->first.first == group; ++position) {
    if (!visit({position->first.second, position->second.reason, position->second.time})) return;
  }
}

void LossTable::AddReset(GroupIndex group, const GroupFailure& failure) {
  GroupFailure& stored = failures_.try_emplace(group, failure).first->second;
  stored.MergeReport(failure);
}

GroupFailure LossTable::GetFailure(GroupIndex group) const {
  const auto found = failures_.find(group);
  if (found == failures_.end()) return {};
  return static_cast<const GroupFailure&>(found->second);
}

void LossTable::RemoveGeneration(GroupIndex group) {
  if (const auto found = failures_.find(group); found != failures_.end()) failures_.erase(found);
  if (const auto found = writer_leads_.find(group); found != writer_leads_.end())
    writer_leads_.erase(found);
}

void LossTable::RemoveGroup(GroupIndex group) {
  RemoveKeys(group, "");
  RemoveGeneration(group);
}

void LossTable::AddWriterClockLead(GroupIndex group, const WriterClockLead& lead) {
  if (lead.lead <= kClockTolerance) return;
  WriterClockLead& stored = writer_leads_.try_emplace(group, lead).first->second;
  stored.lead = std::max(stored.lead, lead.lead);
  stored.last_version = std::max(stored.last_version, lead.last_version);
}

WriterClockLead LossTable::GetWriterClockLead(GroupIndex group) const {
  const auto found = writer_leads_.find(group);
  if (found == writer_leads_.end()) return {};
  return static_cast<const WriterClockLead&>(found->second);
}

void LossTable::ShiftTimes(Duration step) {
  markers_.ShiftTimes(step);
  for (auto& [group, failure] : failures_) failure.time += step;
}

LossPage LossTable::ReadPage(GroupIndex group, LossCursor cursor) const {
  const GroupFailure failure = GetFailure(group);
  LossPage page{.reset_time = failure.time,
                .reset_revision = failure.revision,
                .writer_clock_lead = GetWriterClockLead(group)};
  if (!cursor.is_at_markers && cursor.first_key.empty())
    page.prefix_deletes = markers_.ListPrefixDeletes();
  if (!cursor.is_at_markers) {
    VisitKeys(group, std::exchange(cursor.first_key, ""), [&](LostKey key) {
      if (page.keys.size() == kMaxListedKeyCount) {
        page.next_cursor = {.first_key = std::move(key.key)};
        return false;
      }
      page.keys.push_back(std::move(key));
      return true;
    });
    if (page.next_cursor) return page;
  }
  if (auto next_prefix = markers_.ReadPage(group, cursor.first_key, page.markers)) {
    page.next_cursor = {.is_at_markers = true, .first_key = *std::move(next_prefix)};
  }
  return page;
}

void LossTable::WriteInventory(const InventoryWriter& writer) const {
  keys_.VisitEntries([&](const GroupKey& key, const Loss& loss) {
    writer.WriteValues(true, key.first);
    writer.WriteList(key.second);
    writer.WriteValues(loss.reason, loss.time);
  });
  writer.WriteValues(false);
  failures_.VisitEntries([&](GroupIndex group, const GroupFailure& failure) {
    writer.WriteValues(true, group, failure.time);
  });
  writer.WriteValues(false);
  markers_.WriteInventory(writer);
  failures_.VisitEntries([&](GroupIndex group, const GroupFailure& failure) {
    writer.WriteValues(true, group, failure.revision.term_hash, failure.revision.number);
  });
  writer.WriteValues(false);
  writer_leads_.VisitEntries([&](GroupIndex group, const WriterClockLead& lead) {
    const Version& version = lead.last_version;
    writer.WriteValues(true, group, version.generation, version.counter, version.writer_id,
                       version.is_evicted, lead.lead);
  });
  writer.WriteValues(false);
}

bool LossTable::AdoptInventory(ByteReader& reader) {
  std::optional<GroupIndex> group;
  while (reader.ReadFields(group) && group) {
    LostKey key;
    if (!reader.ReadFields(key)) return false;
    AddKey(*group, std::move(key));
  }
  while (reader.ReadFields(group) && group) {
    Duration time{0};
    if (!reader.ReadFields(time)) return false;
    AddReset(*group, {time});
  }
  if (!markers_.AdoptInventory(reader)) return false;
  // The inventory of release 0.3.1 ends here.
  while (reader.ReadFields(group) && group) {
    MapRevision revision;
    if (!reader.ReadFields(revision)) return false;
    AddReset(*group, {.revision = revision});
  }
  while (reader.ReadFields(group) && group) {
    WriterClockLead lead;
    if (!reader.ReadFields(lead)) return false;
    AddWriterClockLead(*group, lead);
  }
  return true;
}

uint64_t LossTable::RaiseLimit(uint64_t limit_bytes) {
  // A small table need not load the boundaries.
  if (GetSizeBytes() <= limit_bytes / 2) return limit_bytes;
  // Half of the table then holds two markers for each team.
  return std::max(limit_bytes,
                  std::min(4 * markers_.GetBoundaries().GetMarkerBytes(), kMaxBoundaryBytes));
}

void LossTable::ReplaceOldKeyWithMarker(Duration now) {
  auto position = keys_.upper_bound(last_sampled_key_);
  auto oldest = keys_.end();
  double max_age = 0;
  for (int count = 0; count < kSampleCount; ++count, ++position) {
    if (position == keys_.end()) position = keys_.begin();
    double age = ToSeconds(now - position->second.time);
    if (markers_.IsDirectoryMarked(position->first.second)) age *= kMarkedAgeFactor;
    if (count == 0 || age > max_age) {
      max_age = age;
      oldest = position;
    }
  }
  last_sampled_key_ = std::prev(position)->first;
  // The key was neither rewritten nor deleted, so its dataset is incomplete until `now` at least.
  markers_.AddKey(oldest->first.first, oldest->first.second, now);
  EraseKey(oldest);
}

LossTable::KeyMap::Iterator LossTable::EraseKey(KeyMap::Iterator position) {
  key_bytes_ -= GetLossEntryBytes(position->first.second);
  return keys_.erase(position);
}

}  // namespace stripecache
