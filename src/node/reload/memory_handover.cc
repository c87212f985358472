#include "node/reload/memory_handover.h"

#include <spdlog/spdlog.h>

#include "common/units.h"

namespace stripecache {
namespace {

// A region of 2 MiB takes about 1 ms, so this leaves most of the loop's time to requests.
constexpr Duration kRegionInterval = 2ms;
// Ends a snapshot that has record checksums, and follows their size.
constexpr uint64_t kChecksumTrailerSignature = 0x93d7'4be1'08ac'f652;

bool HasIntactRecords(const ObjectStore& store, std::string_view record_checksums) {
  const auto checksums = Deserialize<std::vector<VoterChecksums>>(record_checksums);
  return checksums.IsOk() &&
         std::ranges::all_of(*checksums, std::bind_front(&ObjectStore::MatchesChecksums, &store));
}

}  // namespace

void MemoryHandover::WriteInventory(const InventoryWriter& writer, ClusterId cluster_id,
                                    const ObjectStore& store) {
  store.GetMemory().GetPool()->GetUndoLog().UndoUpdate();
  writer.WriteValues(kHandoverFormat, cluster_id);
  store.WriteInventory(writer);
}

PoolLayout MemoryHandover::ReadLayout(std::string_view inventory) {
  uint32_t format = 0;
  ClusterId cluster_id{};
  PoolLayout layout;
  const bool is_complete = ByteReader(inventory).ReadFields(format, cluster_id, layout);
  return is_complete && format == kHandoverFormat ? layout : PoolLayout();
}

void MemoryHandover::WriteChecksumTrailer(ByteWriter& writer, const ObjectStore& store) {
  std::vector<VoterChecksums> checksums;
  store.GetGroups().VisitGroups([&](GroupIndex group, const GroupStore& group_store) {
    checksums.push_back({group, group_store.GetChecksums()});
  });
  writer.WriteFields(checksums, uint64_t{Serialize(checksums).size()}, kChecksumTrailerSignature);
}

MemoryHandover::SnapshotParts MemoryHandover::SplitSnapshot(std::string_view snapshot) {
  uint64_t size_bytes = 0;
  uint64_t signature = 0;
  const size_t end =
      snapshot.size() - std::min(snapshot.size(), sizeof size_bytes + sizeof signature);
  if (!ByteReader(snapshot.substr(end)).ReadFields(size_bytes, signature) ||
      signature != kChecksumTrailerSignature || size_bytes > end) {
    return {snapshot, {}};
  }
  return {snapshot.substr(0, end - size_bytes), snapshot.substr(end - size_bytes, size_bytes)};
}

MemoryHandover::MemoryHandover(Environment& environment, ObjectStore& store,
                               const Predecessor& predecessor, std::function<void()> verify_chunks)
    : environment_(environment), store_(store), verify_chunks_(std::move(verify_chunks)) {
  if (predecessor.on_pool_created) predecessor.on_pool_created(store.GetMemory().GetPool());
  ByteReader reader(predecessor.inventory);
  uint32_t format = 0;
  if (!reader.ReadFields(format, cluster_id_) || format != kHandoverFormat) return;
  is_finished_ = false;
  const bool is_complete = store.AdoptInventory(reader, predecessor.sources);
  if (!is_complete) spdlog::warn("a part of the previous process's memory is invalid");
  const bool has_crashed = !predecessor.record_checksums.empty();
  is_reload_ = !predecessor.snapshot.empty() &&
               (has_crashed ? HasIntactRecords(store, predecessor.record_checksums) : is_complete);
  if (const std::string_view checksums = SplitSnapshot(predecessor.snapshot).record_checksums;
      is_reload_ && !checksums.empty() && !HasIntactRecords(store, checksums)) {
    is_reload_ = false;
    environment.CountEvent("handover.records_rejected");
    spdlog::warn(
        "starting a new incarnation: the records of the previous process do not match their "
        "checksum; the machine's memory may be faulty");
  }
  may_have_corrupt_chunks_ = has_crashed || !is_reload_;
  if (has_crashed && is_reload_) {
    environment.CountEvent("handover.resumed_after_crash");
    spdlog::info("continuing the incarnation of a crashed process, whose records are intact");
  } else if (has_crashed) {
    environment.CountEvent("handover.records_rejected");
    spdlog::warn("starting a new incarnation: the records of the crashed process are damaged");
  }
  if (!is_reload_) {
    for (const auto& entry : store.GetGroups()) store.DiscardRecords(entry.first);
  }
  const uint64_t chunk_bytes = store.GetTotals().chunk_bytes;
  environment.AddToCounter("handover.inherited_bytes", chunk_bytes);
  spdlog::info("inherited {} of chunks from the previous process", FormatSize(chunk_bytes));
  if (store.GetMemory().GetPool()->DetectLostRegions()) FreeLostChunks();
  timer_ = environment.StartTimer(kRegionInterval, [this] { RunStep(); });
}

void MemoryHandover::RunStep() {
  const bool has_loaded = store_.GetMemory().GetPool()->LoadNextRegions();
  if (store_.GetMemory().GetPool()->DetectLostRegions()) FreeLostChunks();
  if (has_loaded || RestoreNextRows()) {
    timer_ = environment_.StartTimer(kRegionInterval, [this] { RunStep(); });
    return;
  }
  is_finished_ = true;
  spdlog::info("the memory of the previous process {}",
               has_lost_chunks_ ? "was partly lost" : "has moved");
  if (has_lost_chunks_ || may_have_corrupt_chunks_) verify_chunks_();
}

// All groups are in one step, so that no survey counts a chunk whose loss is known.
void MemoryHandover::FreeLostChunks() {
  const uint64_t previous_bytes = store_.GetTotals().chunk_bytes;
  for (const auto& entry : store_.GetGroups()) {
    entry.second->RestoreRows();
    const uint64_t previous_count = entry.second->GetSummary().chunk_count;
    entry.second->FreeLostChunks();
    if (entry.second->GetSummary().chunk_count < previous_count)
      store_.GetChunkStore().RecordChunkLoss(entry.first);
  }
  store_.GetMemory().GetPool()->ReuseLostRegions();
  has_lost_chunks_ = true;
  const uint64_t lost_bytes = previous_bytes - store_.GetTotals().chunk_bytes;
  environment_.AddToCounter("handover.lost_bytes", lost_bytes);
  spdlog::warn("the memory keeper of a previous process failed, so repair must rebuild {}",
               FormatSize(lost_bytes));
}

bool MemoryHandover::RestoreNextRows() {
  const GroupStoreMap& groups = store_.GetGroups();
  auto entry = groups.lower_bound(next_group_);
  for (WorkBudget work; entry != groups.end() && !work.IsExhausted(); ++entry) {
    entry->second->RestoreRows();
    work.AddCost(kRowVisitCost, entry->second->GetSummary().chunk_count);
  }
  if (entry == groups.end()) return false;
  next_group_ = entry->first;
  return true;
}

}  // namespace stripecache
