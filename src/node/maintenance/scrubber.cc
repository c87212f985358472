#include "node/maintenance/scrubber.h"

#include <spdlog/spdlog.h>

#include "common/text.h"
#include "node/maintenance/page_scan.h"
#include "node/node_options.h"

namespace stripecache {

Scrubber::Scrubber(NodeContext& context) : context_(context) { ScheduleStep(); }

void Scrubber::StartFastCycle() {
  is_fast_cycle_ = true;
  next_group_ = 0;
  start_after_.clear();
  ScheduleStep();
}

void Scrubber::ScheduleStep() {
  timer_ = context_.environment.StartTimer(
      is_fast_cycle_ ? 1ms : context_.options.maintenance.scrub_interval, [this] { RunStep(); });
}

void Scrubber::RunStep() {
  // The checksummed bytes that take about as long as the lookup of a chunk and the scan of a page.
  constexpr uint64_t kLookupCostBytes = 8 * kKiB;
  constexpr uint64_t kScanCostBytes = 128 * kKiB;
  const NodeOptions& options = context_.options;
  const uint64_t step_bytes = std::min(options.maintenance.scrub_step_bytes,
                                       2 * kScanCostBytes + options.memory_bytes / 4096);
  uint64_t cost_bytes = 0;
  while (cost_bytes < step_bytes) {
    if (!chunks_.empty()) {
      cost_bytes += kLookupCostBytes + VerifyNextBlock();
    } else if (ListNextChunks()) {
      cost_bytes += kScanCostBytes;
    } else {
      break;
    }
  }
  ScheduleStep();
}

bool Scrubber::ListNextChunks() {
  const GroupStoreMap& groups = context_.store.GetGroups();
  const auto group = groups.lower_bound(next_group_);
  if (group == groups.end() || group->first != next_group_) start_after_.clear();
  if (group == groups.end()) {
    next_group_ = 0;
    is_fast_cycle_ = false;
    return false;
  }
  group_ = group->first;
  const PageScan scan{context_.store, group_, context_.options.maintenance.page_key_count};
  const KeyRange range = scan.VisitNextPage(start_after_, [&](const EntryView& entry) {
    for (const ChunkView& chunk : entry.chunks)
      chunks_.push_back({std::string(entry.key), chunk.id});
  });
  start_after_ = range.last_key;
  next_group_ = start_after_.empty() ? group_ + 1 : group_;
  return true;
}

uint64_t Scrubber::VerifyNextBlock() {
  const auto& [key, chunk] = chunks_.back();
  const auto buffer = context_.chunks.PinChunk(group_, key, chunk);
  uint64_t size_bytes = 0;
  if (buffer && block_index_ < buffer->block_checksums.size()) {
    const Segments bytes = AsConstSegments(buffer->segments);
    size_bytes = std::min(kBlockBytes, GetTotalSize(bytes) - block_index_ * kBlockBytes);
    if (ComputeBlockChecksum(chunk, bytes, block_index_) != buffer->block_checksums[block_index_]) {
      spdlog::warn("block {} of chunk {} of key {} is corrupt; the chunk will be rebuilt",
                   block_index_, chunk.index, QuoteText(key));
      context_.environment.CountEvent("scrub.corrupt_chunk");
      context_.chunks.FreeDamagedChunk(group_, key, chunk);
    } else if (++block_index_ < buffer->block_checksums.size()) {
      return size_bytes;
    }
  }
  chunks_.pop_back();
  block_index_ = 0;
  return size_bytes;
}

}  // namespace stripecache
