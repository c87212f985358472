#include "node/store/object_store.h"

#include <algorithm>

#include "node/node_options.h"

namespace stripecache {
namespace {

constexpr Duration kTickInterval = 1s;
// A compaction step delays requests by up to 1 ms, so steps are rare unless memory is needed or
// free bytes exceed 1/kMaxFreeBytesDivisor of the allocated bytes.
constexpr Duration kCompactionStepInterval = 20ms;
constexpr Duration kUrgentCompactionStepInterval = 500us;
constexpr uint64_t kMaxFreeBytesDivisor = 32;
constexpr uint64_t kCompactionStepBytes = kMiB;
constexpr Duration kMinCompactionInterval = 10ms;
// Bounds ReadReply::held_chunks for a key that is overwritten continuously.
constexpr size_t kMaxChunkCountInGrace = 64;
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
      storage_{std::make_shared<MemoryPool>(options.memory_bytes),
               std::bind_front(&ObjectStore::CountEntry, this)},
      budget_(options, storage_),
      tick_timer_(environment.StartTimer(kTickInterval, [this] { HandleTick(); })) {}

GroupVersions ObjectStore::GetVersions(GroupIndex group) const {
  const Group* state = FindGroup(group);
  return state != nullptr ? state->versions : GroupVersions();
}

void ObjectStore::RaiseVersions(GroupIndex group, const GroupVersions& versions) {
  GroupVersions& stored = GetOrCreateGroup(group).versions;
  stored.clock = std::max(stored.clock, versions.clock);
  stored.fence = std::max(stored.fence, versions.fence);
  stored.floor = std::max(stored.floor, versions.floor);
}

GroupSummary ObjectStore::GetSummary(GroupIndex group) const {
  const Group* state = FindGroup(group);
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
  if (const Group* state = FindGroup(group)) state->VisitEntries(start_after, visit);
}

void ObjectStore::DiscardRecords(GroupIndex group) {
  if (Group* state = FindGroup(group)) {
    state->EraseEntries(/*keep_chunks=*/true);
    state->versions = {};
  }
}

void ObjectStore::DropGroup(GroupIndex group) {
  if (Group* state = FindGroup(group)) state->EraseEntries(/*keep_chunks=*/false);
  groups_.erase(group);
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
  Group& state = GetOrCreateGroup(group);
  std::optional<Entry> previous = state.FindEntry(key);
  if (previous && previous->header.version >= record.version) return {};
  if (!previous && record.version <= state.versions.floor) {
    environment_.CountEvent("store.record_below_floor");
    return MakeError(StatusCode::kFenced, "version {} is at or below the floor {} of group {}",
                     FormatVersion(record.version), FormatVersion(state.versions.floor), group);
  }

  EntryHeader header{.version = record.version,
                     .kind = record.kind,
                     .history = previous ? previous->header.history : AccessHistory()};
  if (record.IsValue()) {
    header.stripe = record.stripe;
    if (record.time_to_live) {
      header.expiry = environment_.GetTime().time_since_epoch() + *record.time_to_live;
    }
    header.observes_reads = hooks_.observes_reads && hooks_.observes_reads(group, key);
    header.history = policy_.RecordWrite(key, header.history);
    header.access_time_seconds = GetTimeSeconds();
  }
  const bool is_stored = state.ReplaceEntry(key, std::move(previous), header, record.extension);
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
    FindGroup(group)->EraseEntry(key, *std::move(entry));
  }
}

Result<std::shared_ptr<ChunkBuffer>> ObjectStore::AllocateChunk(uint64_t size_bytes) {
  RETURN_IF_ERROR(budget_.ValidateChunkSize(size_bytes));
  std::shared_ptr<ChunkBuffer> buffer = storage_.pool->AllocateBuffer(size_bytes);
  while (!buffer && !superseded_chunks_.empty()) {
    FreeOldestSupersededChunk();
    buffer = storage_.pool->AllocateBuffer(size_bytes);
  }
  if (!buffer) budget_.RecordRejection(size_bytes);
  ReclaimMemory();
  if (buffer) return buffer;
  environment_.CountEvent("store.chunk_rejected");
  return MakeError(StatusCode::kOverloaded, "the node has no free memory for a chunk of {} bytes",
                   size_bytes);
}

Status ObjectStore::InsertChunk(GroupIndex group, std::string_view key, const Version& version,
                                ChunkId id, const std::shared_ptr<ChunkBuffer>& buffer) {
  RETURN_IF_ERROR(ValidateKey(key));
  ASSIGN_OR_RETURN(const bool is_stored, HasChunk(group, key, id));
  if (is_stored) return {};
  if (!GetOrCreateGroup(group).AddChunk(key, version, id, *buffer)) {
    return MakeError(StatusCode::kOverloaded, "the node has no free memory to index a chunk");
  }
  if (policy_.AdvanceClock(static_cast<double>(GetTotalSize(buffer->segments) + sizeof(Entry)) /
                           static_cast<double>(options_.memory_bytes))) {
    UpdatePolicy();
  }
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
  if (const Group* state = FindGroup(group)) {
    for (const ChunkView& chunk : state->GetChunks(key)) {
      chunks.push_back({std::string(key), chunk.version, chunk.id, chunk.size_bytes});
    }
  }
  return chunks;
}

std::shared_ptr<const ChunkBuffer> ObjectStore::PinChunk(GroupIndex group, std::string_view key,
                                                         ChunkId id) {
  const Group* state = FindGroup(group);
  return state != nullptr ? state->PinChunk(key, id) : nullptr;
}

void ObjectStore::FreeChunk(GroupIndex group, std::string_view key, ChunkId id) {
  if (Group* state = FindGroup(group)) state->FreeChunk(key, id);
}

void ObjectStore::FreeSupersededChunks(GroupIndex group, std::string_view key,
                                       const Version& version) {
  Group* state = FindGroup(group);
  if (state == nullptr) return;
  const TimePoint now = environment_.GetTime();
  for (const ChunkId id : state->MarkSuperseded(key, version)) {
    superseded_chunks_.push_back(
        {now + options_.storage.superseded_chunk_grace, group, std::string(key), id});
  }
  state->LimitSupersededChunks(key, kMaxChunkCountInGrace);
  FreeChunksAfterGrace();
  ReclaimMemory();
}

void ObjectStore::MeasureProcess() {
  if (budget_.UpdateLimit(environment_.GetTime())) ReclaimMemory();
}

uint64_t ObjectStore::GetChunkBytes() const {
  uint64_t chunk_bytes = 0;
  for (const auto& [index, state] : groups_) chunk_bytes += state->GetSummary().chunk_bytes;
  return chunk_bytes;
}

NodeStatistics ObjectStore::GetStatistics() const {
  NodeStatistics statistics{.memory_bytes = options_.memory_bytes,
                            .resident_bytes = budget_.GetResidentBytes(),
                            .used_bytes = storage_.pool->GetUsage().allocated_bytes,
                            .unreferenced_chunk_bytes = storage_.unreferenced_chunk_bytes,
                            .record_count = record_count_,
                            .sent_bytes = sent_bytes_};
  statistics.chunk_bytes = GetChunkBytes();
  for (const auto& [index, state] : groups_) {
    statistics.chunk_count += state->GetSummary().chunk_count;
  }
  return statistics;
}

int ObjectStore::GetMaxStripeChunkCount() const {
  int chunk_count = kMaxChunkCount;
  while (chunk_count > 0 && record_counts_by_chunk_count_[chunk_count] == 0) --chunk_count;
  return chunk_count;
}

std::shared_ptr<const void> ObjectStore::RegisterUpload(GroupIndex group, const Version& version) {
  std::erase_if(uploads_, [](const auto& upload) { return upload.expired(); });
  auto upload = std::make_shared<const Upload>(group, version);
  uploads_.push_back(upload);
  return upload;
}

std::optional<Version> ObjectStore::GetOldestUploadVersion(GroupIndex group) const {
  std::optional<Version> oldest;
  for (const auto& registration : uploads_) {
    const std::shared_ptr<const Upload> upload = registration.lock();
    if (upload && upload->first == group && (!oldest || upload->second < *oldest)) {
      oldest = upload->second;
    }
  }
  return oldest;
}

Status ObjectStore::AdmitWrite(GroupIndex group, std::string_view key) const {
  if (tombstone_bytes_ <= budget_.GetLimit() / 4) return {};
  // A group whose checkpoints succeed has fewer tombstones than the average.
  const uint64_t tombstone_count = GetSummary(group).tombstone_count;
  if (tombstone_count * groups_.size() < tombstone_count_ / 2 || FindEntry(group, key)) return {};
  environment_.CountEvent("store.tombstone_limit_reached");
  return MakeError(StatusCode::kOverloaded,
                   "group {} accepts no new key until a checkpoint removes its {} tombstones, "
                   "which needs every member to be reachable or replaced",
                   group, tombstone_count);
}

void ObjectStore::RecordRead(GroupIndex group, std::string_view key) {
  std::optional<Entry> entry = FindEntry(group, key);
  if (!entry || entry->header.kind != RecordKind::kValue) return policy_.RecordMiss(key);
  FindGroup(group)->UpdateHistory(key, *entry, policy_.RecordHit(key, entry->header.history),
                                  GetTimeSeconds());
}

bool ObjectStore::IsExpired(const EntryHeader& header) const {
  return header.expiry && environment_.GetTime().time_since_epoch() >= *header.expiry;
}

std::optional<Entry> ObjectStore::FindEntry(GroupIndex group, std::string_view key) const {
  const Group* state = FindGroup(group);
  return state != nullptr ? state->FindEntry(key) : std::nullopt;
}

void ObjectStore::ScanRecords(
    ScanCursor& cursor,
    absl::FunctionRef<bool(GroupIndex, std::string_view, const EntryHeader&)> visit) const {
  uint64_t remaining_count = record_count_;
  while (remaining_count > 0) {
    auto position = groups_.lower_bound(cursor.group);
    if (position == groups_.end()) position = groups_.begin();
    const GroupIndex group = position->first;
    const ScanCursor start = std::exchange(cursor, {group + 1});
    position->second->VisitHeaders(start.group == group ? start.start_after : std::string(),
                                   [&](std::string_view key, const EntryHeader& header) {
                                     remaining_count =
                                         visit(group, key, header) ? remaining_count - 1 : 0;
                                     if (remaining_count == 0) cursor = {group, std::string(key)};
                                     return remaining_count > 0;
                                   });
  }
}

const ObjectStore::Group* ObjectStore::FindGroup(GroupIndex group) const {
  const auto found = groups_.find(group);
  return found != groups_.end() ? found->second.get() : nullptr;
}

ObjectStore::Group* ObjectStore::FindGroup(GroupIndex group) {
  return const_cast<Group*>(std::as_const(*this).FindGroup(group));
}

ObjectStore::Group& ObjectStore::GetOrCreateGroup(GroupIndex group) {
  std::unique_ptr<Group>& state = groups_[group];
  if (!state) state = std::make_unique<Group>(storage_);
  return *state;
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

void ObjectStore::CountEntry(std::string_view key, const EntryHeader& header, bool is_added) {
  AdjustCount(record_count_, 1, is_added);
  if (header.kind != RecordKind::kValue) {
    AdjustCount(tombstone_count_, 1, is_added);
    AdjustCount(tombstone_bytes_, key.size() + kTombstoneOverheadBytes, is_added);
    return;
  }
  AdjustCount(record_counts_by_chunk_count_[header.stripe.GetChunkCount()], 1, is_added);
  if (header.expiry) AdjustCount(expiring_record_count_, 1, is_added);
}

void ObjectStore::UpdatePolicy() {
  std::vector<AccessHistory> samples;
  size_t scanned_count = 0;
  ScanRecords(policy_cursor_, [&](GroupIndex, std::string_view, const EntryHeader& header) {
    if (header.observes_reads) samples.push_back(header.history);
    return ++scanned_count < 2 * EvictionPolicy::kSampleCount;
  });
  policy_.UpdateModel(samples, static_cast<double>(record_count_ * samples.size()) /
                                   static_cast<double>(std::max<size_t>(scanned_count, 1)));
}

void ObjectStore::FreeChunksAfterGrace() {
  const TimePoint now = environment_.GetTime();
  while (!superseded_chunks_.empty()) {
    // The newest chunk keeps its grace period even if it alone exceeds the byte limit.
    const bool exceeds_limit =
        superseded_chunks_.size() > 1 && storage_.superseded_chunk_bytes > budget_.GetLimit() / 128;
    if (!exceeds_limit && superseded_chunks_.front().deadline > now) return;
    FreeOldestSupersededChunk();
  }
}

void ObjectStore::FreeOldestSupersededChunk() {
  const SupersededChunk& oldest = superseded_chunks_.front();
  FreeChunk(oldest.group, oldest.key, oldest.id);
  superseded_chunks_.pop_front();
}

void ObjectStore::ReclaimMemory() {
  MemoryPool& pool = *storage_.pool;
  while (!superseded_chunks_.empty() &&
         pool.GetUsage().allocated_bytes + pool.GetRequiredFreeBytes() > budget_.GetLimit()) {
    FreeOldestSupersededChunk();
  }
  if (hooks_.on_deficit && GetDeficit() > 0) hooks_.on_deficit();
  if (pool.IsCompactionUrgent()) ScheduleCompaction();
}

void ObjectStore::HandleTick() {
  tick_timer_ = environment_.StartTimer(kTickInterval, [this] { HandleTick(); });
  FreeChunksAfterGrace();
  MeasureProcess();
  budget_.DecayDemand();
  storage_.pool->DecayAllocationRate();
  ReclaimMemory();
  if (!compaction_timer_) ContinueCompaction();
}

void ObjectStore::ScheduleCompaction() {
  if (compaction_timer_) return;
  const MemoryUsage usage = storage_.pool->GetUsage();
  // The holes of the regions that are being emptied take no chunk, and a full node has no others.
  const bool is_full =
      usage.committed_bytes + storage_.pool->GetRequiredFreeBytes() > budget_.GetLimit();
  const bool is_urgent =
      is_full || storage_.pool->IsCompactionUrgent() ||
      usage.committed_bytes - usage.allocated_bytes > usage.allocated_bytes / kMaxFreeBytesDivisor;
  compaction_timer_ =
      environment_.StartTimer(is_urgent ? kUrgentCompactionStepInterval : kCompactionStepInterval,
                              [this] { ContinueCompaction(); });
}

void ObjectStore::ContinueCompaction() {
  compaction_timer_.reset();
  MemoryPool& pool = *storage_.pool;
  if (!compaction_cursor_) {
    if (pool.ReleaseEmptyRegions()) return ScheduleCompaction();
    if (!pool.StartCompaction()) return;
    environment_.CountEvent("store.compaction");
    compaction_cursor_.emplace();
  }
  const uint64_t relocated_bytes = pool.GetUsage().relocated_bytes;
  uint64_t budget_bytes = kCompactionStepBytes;
  auto position = groups_.lower_bound(compaction_cursor_->group);
  while (position != groups_.end() && budget_bytes > 0) {
    const GroupIndex group = position->first;
    const std::optional<std::string> last_key =
        position->second->RelocateEntries(compaction_cursor_->start_after, budget_bytes);
    compaction_cursor_ = last_key ? ScanCursor{group, *last_key} : ScanCursor{group + 1};
    if (!last_key) ++position;
  }
  environment_.AddToCounter("store.relocated_bytes",
                            pool.GetUsage().relocated_bytes - relocated_bytes);
  if (position != groups_.end()) return ScheduleCompaction();
  pool.FinishCompaction();
  compaction_cursor_.reset();
  // Pinned chunks may have defeated this compaction, and would defeat an immediate repetition.
  compaction_timer_ =
      environment_.StartTimer(kMinCompactionInterval, [this] { compaction_timer_.reset(); });
}

}  // namespace stripecache
