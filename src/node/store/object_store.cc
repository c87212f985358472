#include "node/store/object_store.h"

#include <algorithm>

#include "node/node_options.h"
#include "protocol/record_checksum.h"

namespace stripecache {
namespace {

constexpr Duration kTickInterval = 1s;
// A tombstone's row and index entry, without its key.
constexpr uint64_t kTombstoneOverheadBytes = 40;

}  // namespace

ObjectStore::ObjectStore(Environment& environment, const NodeOptions& options)
    : environment_(environment),
      options_(options),
      pool_(std::make_shared<MemoryPool>(options.memory_bytes)),
      removals_(environment, options.memory_bytes),
      tick_timer_(environment.StartTimer(kTickInterval, [this] { HandleTick(); })) {}

GroupVersions ObjectStore::GetVersions(GroupIndex group) const {
  const GroupStore* state = groups_.FindGroup(group);
  return state != nullptr ? state->GetVersions() : GroupVersions();
}

void ObjectStore::RaiseVersions(GroupIndex group, const GroupVersions& versions) {
  groups_.GetOrCreateGroup(group).RaiseVersions(versions);
}

GroupSummary ObjectStore::GetSummary(GroupIndex group) const {
  const GroupStore* state = groups_.FindGroup(group);
  return state != nullptr ? state->GetSummary() : GroupSummary();
}

GroupPage ObjectStore::ReadPage(GroupIndex group, std::string_view start_after,
                                size_t max_key_count) {
  GroupPage page;
  size_t key_count = 0;
  bool has_more = false;
  VisitEntries(group, start_after, [&](const EntryView& entry) {
    has_more = key_count++ == max_key_count;
    if (has_more) return false;
    page.last_key = entry.key;
    if (entry.kind != RecordKind::kNoRecord) {
      page.records.push_back({page.last_key, GetRecord(group, entry.key)});
    }
    for (const ChunkView& chunk : entry.chunks) {
      page.chunks.push_back({page.last_key, chunk.version, chunk.id, chunk.size_bytes});
    }
    return true;
  });
  if (!has_more) page.last_key.clear();
  return page;
}

void ObjectStore::VisitEntries(GroupIndex group, std::string_view start_after,
                               absl::FunctionRef<bool(const EntryView&)> visit) const {
  if (const GroupStore* state = groups_.FindGroup(group)) state->VisitEntries(start_after, visit);
}

void ObjectStore::DiscardRecords(GroupIndex group, bool keeps_names) {
  losses_.RecordDiscard(group, keeps_names);
  removals_.ForgetGroup(group);
  if (GroupStore* state = groups_.FindGroup(group)) {
    state->DiscardRecords();
    memory_.GetCompactor().ScheduleRecordRemoval(group);
  }
}

void ObjectStore::DropGroup(GroupIndex group, bool keeps_names) {
  losses_.RecordDiscard(group, keeps_names);
  removals_.ForgetGroup(group);
  if (auto state = groups_.ExtractGroup(group))
    memory_.GetCompactor().ScheduleGroupRelease(std::move(state));
}

Record ObjectStore::GetRecord(GroupIndex group, std::string_view key) {
  if (std::optional<Entry> entry = FindEntry(group, key))
    return ConvertToRecord(key, *std::move(entry));
  return {.version = GetVersions(group).floor, .kind = RecordKind::kNoRecord};
}

Status ObjectStore::MergeRecord(GroupIndex group, std::string_view key, const Record& record) {
  RETURN_IF_ERROR(ValidateKey(key));
  RETURN_IF_ERROR(ValidateRecord(record));
  if (record.kind == RecordKind::kNoRecord || (record.IsValue() && record.version.is_evicted)) {
    return MakeError(StatusCode::kInvalidArgument, "a record of kind {} cannot have version {}",
                     GetRecordKindName(record.kind), FormatVersion(record.version));
  }
  if (!MatchesWriterChecksum(key, record)) {
    environment_.CountEvent("store.corrupt_record_rejected");
    return {StatusCode::kCorrupt, "the record does not match its writer's checksum"};
  }
  GroupStore& state = groups_.GetOrCreateGroup(group);
  std::optional<Entry> previous = state.FindEntry(key);
  if (previous && previous->header.version == record.version && record.time_to_live) {
    // A copy expires late by as long as it was in transit, so the earliest expiry is the most
    // exact.
    constexpr Duration kExpiryTolerance = 100ms;
    EntryHeader header = previous->header;
    header.expiry = environment_.GetTime().time_since_epoch() + *record.time_to_live;
    if (*header.expiry + kExpiryTolerance < previous->header.expiry)
      std::ignore = state.ReplaceEntry(key, previous, header, previous->extension);
  }
  if (previous && previous->header.version >= record.version) return {};
  if (!previous && record.version <= state.GetVersions().floor) {
    environment_.CountEvent("store.record_below_floor");
    return MakeError(StatusCode::kFenced, "version {} is at or below the floor {} of group {}",
                     FormatVersion(record.version), FormatVersion(state.GetVersions().floor),
                     group);
  }

  if (on_removal_ && (record.kind == RecordKind::kEvicted || record.kind == RecordKind::kExpired) &&
      previous && previous->header.kind == RecordKind::kValue) {
    on_removal_(group, key, *previous, record.kind);
  }
  EntryHeader header{.version = record.version, .kind = record.kind};
  if (record.IsValue()) {
    header.stripe = record.stripe;
    if (record.time_to_live) {
      header.expiry = environment_.GetTime().time_since_epoch() + *record.time_to_live;
    }
    header.history.access_tick = ConvertToTick(chunks_.GetTurnovers());
    if (previous) header.history.read_count = previous->header.history.read_count;
    header.access_time_seconds = GetTimeSeconds();
    losses_.RecordValue(group, record);
  }
  const bool is_new = !previous;
  const EntryHeader previous_header = previous ? previous->header : EntryHeader();
  const bool is_stored = state.ReplaceEntry(key, std::move(previous), header, record.extension);
  if (is_stored) recent_writes_.RecordWrite(key, environment_.GetTime());
  if (is_stored && is_new) losses_.RecordNewKey(group, key);
  if (is_stored) {
    removals_.RecordChange(group, key, record.kind);
    ReportValue(group, key, previous_header, /*is_added=*/false);
    ReportValue(group, key, header, /*is_added=*/true);
  } else {
    GetBudget().RecordRejection(key.size());
  }
  memory_.ReclaimMemory();
  if (is_stored) return {};
  environment_.CountEvent("store.record_rejected");
  return MakeError(StatusCode::kOverloaded, "the node has no free memory for a record");
}

void ObjectStore::DropTombstone(GroupIndex group, std::string_view key, const Version& version) {
  std::optional<Entry> entry = FindEntry(group, key);
  if (!entry || version > GetVersions(group).floor) return;
  if (const Record record = ConvertToRecord(key, *entry);
      !record.IsValue() && record.version == version) {
    if (record.kind != RecordKind::kDeleted) losses_.RecordLoss(group, key, record.kind);
    if (entry->header.kind == RecordKind::kValue) removals_.RecordChange(group, key, record.kind);
    ReportValue(group, key, entry->header, /*is_added=*/false);
    groups_.FindGroup(group)->EraseEntry(key, *std::move(entry));
  }
}

NodeStatistics ObjectStore::GetStatistics() const {
  NodeStatistics statistics{.memory_bytes = options_.memory_bytes,
                            .resident_bytes = GetBudget().GetResidentBytes(),
                            .used_bytes = pool_->GetUsage().allocated_bytes,
                            .sent_bytes = chunks_.GetSentBytes(),
                            .capacity_bytes = GetBudget().GetCapacity()};
  for (const auto& [group, state] : groups_) {
    const GroupSummary& summary = state->GetSummary();
    statistics.chunk_count += summary.chunk_count;
    statistics.chunk_bytes += summary.chunk_bytes;
    statistics.unreferenced_chunk_bytes += summary.unreferenced_chunk_bytes;
    statistics.record_count += summary.objects.object_count + summary.tombstone_count;
  }
  return statistics;
}

int ObjectStore::GetMaxStripeChunkCount() const {
  int chunk_count = kMaxChunkCount;
  while (chunk_count > 0 && totals_.value_counts_by_chunk_count[chunk_count] == 0) --chunk_count;
  return chunk_count;
}

Status ObjectStore::AdmitWrite(GroupIndex group, std::string_view key) const {
  const uint64_t tombstone_bytes =
      totals_.tombstone_key_bytes + totals_.tombstone_count * kTombstoneOverheadBytes;
  if (tombstone_bytes <= GetBudget().GetLimit() / 4) return {};
  // A group whose checkpoints succeed has fewer tombstones than the average.
  const uint64_t tombstone_count = GetSummary(group).tombstone_count;
  if (tombstone_count * groups_.size() < totals_.tombstone_count / 2 || FindEntry(group, key))
    return {};
  environment_.CountEvent("store.tombstone_limit_reached");
  return MakeError(StatusCode::kOverloaded,
                   "group {} accepts no new key until a checkpoint removes its {} tombstones, "
                   "which needs every member to be reachable or replaced",
                   group, tombstone_count);
}

bool ObjectStore::IsExpired(const EntryHeader& header) const {
  return header.expiry && environment_.GetTime().time_since_epoch() >= *header.expiry;
}

std::optional<Entry> ObjectStore::FindEntry(GroupIndex group, std::string_view key) const {
  const GroupStore* state = groups_.FindGroup(group);
  return state != nullptr ? state->FindEntry(key) : std::nullopt;
}

void ObjectStore::UpdateHistory(GroupIndex group, std::string_view key, Entry& entry,
                                AccessHistory history) {
  groups_.FindGroup(group)->UpdateHistory(key, entry, history, GetTimeSeconds());
}

Record ObjectStore::ConvertToRecord(std::string_view key, Entry entry) const {
  const EntryHeader& header = entry.header;
  Record record{header.version, header.kind, header.stripe, {}, std::move(entry.extension)};
  CHECK(MatchesWriterChecksum(key, record),
        "a record does not match its writer's checksum; the machine's memory may be faulty");
  if (header.expiry) {
    record.time_to_live = *header.expiry - environment_.GetTime().time_since_epoch();
    if (*record.time_to_live <= 0s) return MakeEvictionRecord(header.version, RecordKind::kExpired);
  }
  return record;
}

uint32_t ObjectStore::GetTimeSeconds() const {
  return static_cast<uint32_t>(environment_.GetTime().time_since_epoch() / 1s);
}

void ObjectStore::ReportValue(GroupIndex group, std::string_view key, const EntryHeader& header,
                              bool is_added) const {
  if (on_value_change_ && header.kind == RecordKind::kValue)
    on_value_change_(group, key, header.stripe, is_added);
}

void ObjectStore::HandleTick() {
  tick_timer_ = environment_.StartTimer(kTickInterval, [this] { HandleTick(); });
  losses_.ShrinkTable();
  memory_.HandleTick();
}

}  // namespace stripecache
