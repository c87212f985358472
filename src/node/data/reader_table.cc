#include "node/data/reader_table.h"

#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

// Equal to the time for which the transport keeps a payload that makes no progress.
constexpr Duration kReaderTimeout = 10s;
constexpr Duration kExpiryInterval = 1s;
// Beyond these limits, an overwrite restarts the get.
constexpr size_t kMaxChunkEntryCount = 8192;
constexpr uint64_t kPinnedMemoryDivisor = 64;

}  // namespace

void ReaderTable::AddReader(ChunkId chunk) {
  if (readers_.size() == kMaxChunkEntryCount && !readers_.contains(chunk)) return;
  Readers& readers = readers_[chunk];
  ++readers.count;
  readers.last_request_time = context_.environment.GetTime();
  if (!is_expiry_scheduled_) ScheduleExpiry();
}

void ReaderTable::RecordRequest(ChunkId chunk, bool includes_last_block) {
  const auto entry = readers_.find(chunk);
  if (entry == readers_.end()) {
    if (!includes_last_block) AddReader(chunk);
    return;
  }
  entry->second.last_request_time = context_.environment.GetTime();
  if (includes_last_block && --entry->second.count == 0) RemoveReaders(entry);
}

void ReaderTable::PinSupersededChunks(GroupIndex group, std::string_view key,
                                      const Version& version) {
  if (readers_.empty()) return;
  for (const ChunkInfo& chunk : context_.store.GetChunks(group, key)) {
    const auto entry = readers_.find(chunk.id);
    if (chunk.version >= version || entry == readers_.end() || entry->second.buffer ||
        pinned_bytes_ >= context_.options.memory_bytes / kPinnedMemoryDivisor) {
      continue;
    }
    context_.environment.CountEvent("data.pinned_for_reader");
    entry->second.buffer = context_.store.PinChunk(group, key, chunk.id);
    pinned_bytes_ += chunk.size_bytes;
  }
}

std::shared_ptr<const ChunkBuffer> ReaderTable::FindChunk(ChunkId chunk) const {
  const auto entry = readers_.find(chunk);
  return entry == readers_.end() ? nullptr : entry->second.buffer;
}

ReaderTable::ReadersByChunk::iterator ReaderTable::RemoveReaders(ReadersByChunk::iterator entry) {
  if (entry->second.buffer) pinned_bytes_ -= GetTotalSize(entry->second.buffer->segments);
  return readers_.erase(entry);
}

void ReaderTable::ScheduleExpiry() {
  is_expiry_scheduled_ = !readers_.empty();
  if (!is_expiry_scheduled_) return;
  expiry_timer_ = context_.environment.StartTimer(kExpiryInterval, [this] {
    const TimePoint cutoff = context_.environment.GetTime() - kReaderTimeout;
    for (auto entry = readers_.begin(); entry != readers_.end();) {
      entry = entry->second.last_request_time <= cutoff ? RemoveReaders(entry) : std::next(entry);
    }
    ScheduleExpiry();
  });
}

}  // namespace stripecache
