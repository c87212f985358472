#include "node/store/object_store.h"

#include <algorithm>

#include "node/node_options.h"

namespace stripecache {
namespace {

constexpr Duration kTickInterval = 1s;
// A tombstone's row and index entry, without its key.
constexpr uint64_t kTombstoneOverheadBytes = 40;

}  // namespace

Payload MakePayload(std::shared_ptr<const ChunkBuffer> buffer, uint64_t offset, uint64_t size) {
  Payload payload{.segments = AsConstSegments(SliceSegments(buffer->segments, offset, size)),
                  .zero_copy_reference_count = buffer->zero_copy_reference_count};
  payload.owner = std::move(buffer);
  return payload;
}

ObjectStore::ObjectStore(Environment& environment, const NodeOptions& options)
    : environment_(environment),
      options_(options),
      pool_(std::make_shared<MemoryPool>(options.memory_bytes)),
      grace_queue_(environment, options.storage.superseded_chunk_grace, groups_, budget_),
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
  keeps_names ? ConvertKeysToLosses(group) : losses_.RemoveGroup(group);
  if (GroupStore* state = groups_.FindGroup(group)) {
    state->DiscardRecords();
    compactor_.ScheduleRecordRemoval(group);
  }
}

void ObjectStore::DropGroup(GroupIndex group, bool keeps_names) {
  keeps_names ? ConvertKeysToLosses(group) : losses_.RemoveGroup(group);
  if (auto state = groups_.ExtractGroup(group)) compactor_.ScheduleGroupRelease(std::move(state));
}

Record ObjectStore::GetRecord(GroupIndex group, std::string_view key) {
  if (std::optional<Entry> entry = FindEntry(group, key)) return ConvertToRecord(*std::move(entry));
  return {.version = GetVersions(group).floor, .kind = RecordKind::kNoRecord};
}

Status ObjectStore::MergeRecord(GroupIndex group, std::string_view key, const Record& record) {
  RETURN_IF_ERROR(ValidateKey(key));
  RETURN_IF_ERROR(ValidateRecord(record));
  if (record.kind == RecordKind::kNoRecord || (record.IsValue() && record.version.is_evicted)) {
    return MakeError(StatusCode::kInvalidArgument, "a record of kind {} cannot have version {}",
                     GetRecordKindName(record.kind), FormatVersion(record.version));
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

  if (on_eviction_ && record.kind == RecordKind::kEvicted && previous &&
      previous->header.kind == RecordKind::kValue) {
    on_eviction_();
  }
  EntryHeader header{.version = record.version, .kind = record.kind};
  if (record.IsValue()) {
    header.stripe = record.stripe;
    if (record.time_to_live) {
      header.expiry = environment_.GetTime().time_since_epoch() + *record.time_to_live;
    }
    header.history.access_tick = ConvertToTick(turnovers_);
    if (previous) header.history.read_count = previous->header.history.read_count;
    header.access_time_seconds = GetTimeSeconds();
  }
  const bool is_new = !previous;
  const bool is_stored = state.ReplaceEntry(key, std::move(previous), header, record.extension);
  if (is_stored && is_new) losses_.RemoveKey(group, key);
  if (!is_stored) budget_.RecordRejection(key.size());
  ReclaimMemory();
  if (is_stored) return {};
  environment_.CountEvent("store.record_rejected");
  return MakeError(StatusCode::kOverloaded, "the node has no free memory for a record");
}

void ObjectStore::DropTombstone(GroupIndex group, std::string_view key, const Version& version) {
  std::optional<Entry> entry = FindEntry(group, key);
  if (!entry || version > GetVersions(group).floor) return;
  if (const Record record = ConvertToRecord(*entry);
      !record.IsValue() && record.version == version) {
    // In this order, a crash leaves the tombstone or the name.
    const bool is_loss = record.kind != RecordKind::kDeleted;
    if (is_loss) losses_.AddKey(group, {std::string(key), record.kind, GetWallTime()});
    groups_.FindGroup(group)->EraseEntry(key, *std::move(entry));
    if (is_loss) ShrinkLossTable();
  }
}

void ObjectStore::MergeLosses(GroupIndex group, const LossPage& page) {
  for (const PrefixDelete& prefix_delete : page.prefix_deletes)
    losses_.GetMarkers().AddPrefixDelete(prefix_delete);
  for (const LostKey& key : page.keys) {
    if (!FindEntry(group, key.key)) losses_.AddKey(group, key);
    ShrinkLossTable();
  }
  for (const LossMarker& marker : page.markers) {
    losses_.GetMarkers().AddMarker(group, marker);
    ShrinkLossTable();
  }
  if (page.reset_time > 0s) losses_.AddReset(group, page.reset_time);
}

Result<std::shared_ptr<ChunkBuffer>> ObjectStore::AllocateChunk(uint64_t size_bytes,
                                                                EvictionCause cause) {
  RETURN_IF_ERROR(budget_.ValidateChunkSize(size_bytes));
  budget_.RecordDemand(cause);
  std::shared_ptr<ChunkBuffer> buffer = AllocateBuffer(size_bytes);
  if (!buffer) budget_.RecordRejection(size_bytes);
  ReclaimMemory();
  if (buffer) return buffer;
  environment_.CountEvent("store.chunk_rejected");
  // A writer waits for an overloaded member, but omits one with a conflict, if need be with a lower
  // k.
  return MakeError(budget_.IsEvictionStalled() ? StatusCode::kConflict : StatusCode::kOverloaded,
                   "the node has no free memory for a chunk of {} bytes", size_bytes);
}

std::shared_ptr<ChunkBuffer> ObjectStore::AllocateFreeChunk(uint64_t size_bytes) {
  if (!budget_.FitsInHeadroom(size_bytes)) return nullptr;
  std::shared_ptr<ChunkBuffer> buffer = AllocateBuffer(size_bytes);
  ReclaimMemory();
  return buffer;
}

std::shared_ptr<ChunkBuffer> ObjectStore::AllocateBuffer(uint64_t size_bytes) {
  std::shared_ptr<ChunkBuffer> buffer = pool_->AllocateBuffer(size_bytes);
  for (WorkBudget work; !buffer && grace_queue_.FreeOldestChunk(work);) {
    buffer = pool_->AllocateBuffer(size_bytes);
  }
  prefaulter_.PopulateRegions();
  return buffer;
}

Status ObjectStore::InsertChunk(GroupIndex group, std::string_view key, const Version& version,
                                ChunkId id, const std::shared_ptr<ChunkBuffer>& buffer,
                                bool is_restored) {
  RETURN_IF_ERROR(ValidateKey(key));
  ASSIGN_OR_RETURN(const bool is_stored, HasChunk(group, key, id));
  if (is_stored) return {};
  if (!groups_.GetOrCreateGroup(group).AddChunk(key, version, id, *buffer)) {
    return MakeError(StatusCode::kOverloaded, "the node has no free memory to index a chunk");
  }
  if (is_restored) return {};
  turnovers_ += static_cast<double>(GetTotalSize(buffer->segments) + kObjectOverheadBytes) /
                static_cast<double>(options_.memory_bytes);
  return {};
}

Result<bool> ObjectStore::HasChunk(GroupIndex group, std::string_view key, ChunkId id) const {
  for (const ChunkInfo& chunk : GetChunks(group, key)) {
    if (chunk.id == id) return true;
    if (chunk.id.stripe_id == id.stripe_id) {
      environment_.CountEvent("store.second_index_rejected");
      return MakeError(StatusCode::kConflict, "the node holds index {} of the stripe, not index {}",
                       chunk.id.index, id.index);
    }
  }
  return false;
}

std::vector<ChunkInfo> ObjectStore::GetChunks(GroupIndex group, std::string_view key) const {
  std::vector<ChunkInfo> chunks;
  if (const GroupStore* state = groups_.FindGroup(group)) {
    for (const ChunkView& chunk : state->GetChunks(key)) {
      chunks.push_back({std::string(key), chunk.version, chunk.id, chunk.size_bytes});
    }
  }
  return chunks;
}

std::shared_ptr<const ChunkBuffer> ObjectStore::PinChunk(GroupIndex group, std::string_view key,
                                                         ChunkId id) {
  const GroupStore* state = groups_.FindGroup(group);
  return state != nullptr ? state->PinChunk(key, id) : nullptr;
}

void ObjectStore::FreeChunk(GroupIndex group, std::string_view key, ChunkId id) {
  if (GroupStore* state = groups_.FindGroup(group)) state->FreeChunk(key, id);
}

void ObjectStore::FreeDamagedChunk(GroupIndex group, std::string_view key, ChunkId id) {
  FreeChunk(group, key, id);
  RecordChunkLoss(group);
}

void ObjectStore::RecordChunkLoss(GroupIndex group) {
  const bool is_first = groups_with_chunk_loss_.empty();
  groups_with_chunk_loss_.insert(group);
  if (is_first && on_chunk_loss_) on_chunk_loss_();
}

void ObjectStore::SetChunkLossListener(std::function<void()> listener) {
  on_chunk_loss_ = std::move(listener);
  if (!groups_with_chunk_loss_.empty()) on_chunk_loss_();
}

void ObjectStore::FreeSupersededChunks(GroupIndex group, std::string_view key,
                                       const Version& version) {
  grace_queue_.AddChunks(group, key, version);
  // While a node evicts, ReclaimMemory decides when it compacts.
  if (budget_.GetSpareBytes() > 0) compactor_.ScheduleCompactionIfShrunk();
  ReclaimMemory();
}

void ObjectStore::MeasureProcess() {
  if (pool_->HasUnpopulatedRegions()) prefaulter_.PopulateRegions();
  if (budget_.UpdateLimit(environment_.GetTime())) ReclaimMemory();
}

NodeStatistics ObjectStore::GetStatistics() const {
  NodeStatistics statistics{.memory_bytes = options_.memory_bytes,
                            .resident_bytes = budget_.GetResidentBytes(),
                            .used_bytes = pool_->GetUsage().allocated_bytes,
                            .sent_bytes = sent_bytes_,
                            .capacity_bytes = budget_.GetCapacity()};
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
  if (tombstone_bytes <= budget_.GetLimit() / 4) return {};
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

uint64_t ObjectStore::GetDeficit() const {
  return SubtractSaturating(budget_.GetDeficit(), compactor_.GetDroppedChunkBytes());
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

Record ObjectStore::ConvertToRecord(Entry entry) const {
  const EntryHeader& header = entry.header;
  Record record{header.version, header.kind, header.stripe, {}, std::move(entry.extension)};
  if (header.expiry) {
    record.time_to_live = *header.expiry - environment_.GetTime().time_since_epoch();
    if (*record.time_to_live <= 0s) return MakeEvictionRecord(header.version, RecordKind::kExpired);
  }
  return record;
}

uint32_t ObjectStore::GetTimeSeconds() const {
  return static_cast<uint32_t>(environment_.GetTime().time_since_epoch() / 1s);
}

void ObjectStore::ShrinkLossTable() {
  losses_.ShrinkTowardLimit(LossTable::GetLimitBytes(totals_.chunk_bytes), GetWallTime());
}

void ObjectStore::ConvertKeysToLosses(GroupIndex group) {
  const uint64_t limit_bytes = LossTable::GetLimitBytes(totals_.chunk_bytes);
  const Duration now = GetWallTime();
  losses_.RemoveReset(group);
  // A key without a record counts too, because the chunks of a crashed predecessor have none.
  VisitEntries(group, "", [&](const EntryView& entry) {
    if (entry.kind != RecordKind::kDeleted) {
      losses_.AddKeyWithinLimit(group, {std::string(entry.key), RecordKind::kLost, now},
                                limit_bytes);
    }
    return true;
  });
}

void ObjectStore::ReclaimMemory() {
  grace_queue_.ScheduleRelease();
  const uint64_t deficit_bytes = GetDeficit();
  if (on_deficit_ && deficit_bytes > 0) on_deficit_();
  // A compaction releases only the holes that exist at its start, and reads every row.
  const bool awaits_eviction =
      deficit_bytes > budget_.GetLimit() / 256 &&
      pool_->GetUsage().committed_bytes <= budget_.GetLimit() + MemoryPool::kReserveBytes;
  if (!awaits_eviction && pool_->IsCompactionUrgent()) compactor_.ScheduleCompaction();
}

void ObjectStore::HandleTick() {
  tick_timer_ = environment_.StartTimer(kTickInterval, [this] { HandleTick(); });
  MeasureProcess();
  ShrinkLossTable();
  budget_.HandleTick();
  pool_->DecayAllocationRate();
  pool_->RetryHugePageSplits();
  ReclaimMemory();
  compactor_.ScheduleCompaction();
}

}  // namespace stripecache
