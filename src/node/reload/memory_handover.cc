#include "node/reload/memory_handover.h"

#include <spdlog/spdlog.h>

#include "common/units.h"

namespace stripecache {
namespace {

// A region of 2 MiB takes about 1 ms, so this leaves most of the loop's time to requests.
constexpr Duration kRegionInterval = 2ms;

}  // namespace

void MemoryHandover::WriteInventory(const InventoryWriter& writer, ClusterId cluster_id,
                                    const ObjectStore& store) {
  writer.WriteValues(kHandoverFormat, cluster_id);
  store.WriteInventory(writer);
}

MemoryHandover::MemoryHandover(Environment& environment, ObjectStore& store,
                               const Predecessor& predecessor, std::function<void()> verify_chunks)
    : environment_(environment), store_(store), verify_chunks_(std::move(verify_chunks)) {
  ByteReader reader(predecessor.inventory);
  uint32_t format = 0;
  if (!predecessor.memory || !reader.ReadFields(format, cluster_id_) || format != kHandoverFormat) {
    return;
  }
  memory_ = predecessor.memory;
  const bool is_complete = store.AdoptInventory(reader, memory_);
  if (!is_complete) spdlog::warn("a part of the previous process's memory is invalid");
  is_reload_ = is_complete && !predecessor.snapshot.empty();
  if (!is_reload_) {
    for (const auto& entry : store.GetGroups()) store.DiscardRecords(entry.first);
  }
  const uint64_t chunk_bytes = store.GetTotals().chunk_bytes;
  environment.AddToCounter("handover.inherited_bytes", chunk_bytes);
  spdlog::info("inherited {} of chunks from the previous process", FormatSize(chunk_bytes));
  timer_ = environment.StartTimer(kRegionInterval, [this] { MoveNextRegion(); });
}

void MemoryHandover::MoveNextRegion() {
  if (store_.LoadNextRegions()) {
    timer_ = environment_.StartTimer(kRegionInterval, [this] { MoveNextRegion(); });
    return;
  }
  const bool has_failed = std::exchange(memory_, nullptr)->HasFailed();
  spdlog::info("the memory of the previous process {}",
               has_failed ? "was partly lost" : "has moved");
  if (has_failed || !is_reload_) verify_chunks_();
}

}  // namespace stripecache
