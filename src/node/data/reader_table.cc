#include "node/data/reader_table.h"

#include <algorithm>

#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

// Equal to the time for which the transport keeps a payload that makes no progress.
constexpr Duration kReaderTimeout = 10s;
constexpr Duration kExpiryInterval = 1s;
constexpr size_t kMaxListedReaderCount = 16;
// Beyond these limits, an overwrite restarts the get.
constexpr size_t kMaxChunkEntryCount = 8192;
constexpr uint64_t kPinnedMemoryDivisor = 64;

bool IsOlder(std::optional<uint32_t> left_id, std::optional<uint32_t> right_id) {
  return left_id && (!right_id || static_cast<int32_t>(*left_id - *right_id) < 0);
}

}  // namespace

void ReaderTable::AddReader(ChunkId chunk, uint32_t reader_id) {
  if (readers_.size() == kMaxChunkEntryCount && !readers_.contains(chunk)) return;
  Readers& readers = readers_[chunk];
  if (std::ranges::count(readers.ids, reader_id) == 0) {
    readers.has_unlisted_readers |= readers.ids.size() == kMaxListedReaderCount;
    if (!readers.has_unlisted_readers) readers.ids.push_back(reader_id);
  }
  if (reader_id != 0 && IsOlder(reader_id, readers.oldest_id)) readers.oldest_id = reader_id;
  readers.last_request_time = context_.environment.GetTime();
  if (!is_expiry_scheduled_) ScheduleExpiry();
}

void ReaderTable::RecordRequest(ChunkId chunk, uint32_t reader_id, bool includes_last_block) {
  if (!includes_last_block) return AddReader(chunk, reader_id);
  const auto entry = readers_.find(chunk);
  if (entry == readers_.end()) return;
  Readers& readers = entry->second;
  std::erase(readers.ids, reader_id);
  if (readers.ids.empty() && !readers.has_unlisted_readers) RemoveReaders(entry);
}

void ReaderTable::PinSupersededChunks(GroupIndex group, std::string_view key,
                                      const Version& version) {
  if (readers_.empty()) return;
  for (const ChunkInfo& chunk : context_.chunks.GetChunks(group, key)) {
    const auto entry = readers_.find(chunk.id);
    if (chunk.version >= version || entry == readers_.end() || entry->second.buffer ||
        !MakeRoomFor(entry->second)) {
      continue;
    }
    context_.environment.CountEvent("data.pinned_for_reader");
    entry->second.buffer = context_.chunks.PinChunk(group, key, chunk.id);
    entry->second.key = key;
    pinned_bytes_ += chunk.size_bytes;
  }
}

std::shared_ptr<const ChunkBuffer> ReaderTable::FindChunk(std::string_view key,
                                                          ChunkId chunk) const {
  const auto entry = readers_.find(chunk);
  return entry == readers_.end() || entry->second.key != key ? nullptr : entry->second.buffer;
}

// A get that has started again no longer needs the chunk that it requested before.
bool ReaderTable::HasPriority(const Readers& left, const Readers& right) {
  if (left.oldest_id && left.oldest_id == right.oldest_id)
    return left.last_request_time > right.last_request_time;
  return IsOlder(left.oldest_id, right.oldest_id);
}

bool ReaderTable::MakeRoomFor(const Readers& readers) {
  while (pinned_bytes_ >= context_.options.memory_bytes / kPinnedMemoryDivisor) {
    Readers* youngest = nullptr;
    for (auto& [chunk, other] : readers_) {
      if (other.buffer && HasPriority(youngest ? *youngest : readers, other)) youngest = &other;
    }
    if (youngest == nullptr) return false;
    UnpinChunk(*youngest);
  }
  return true;
}

void ReaderTable::UnpinChunk(Readers& readers) {
  if (readers.buffer) pinned_bytes_ -= GetTotalSize(readers.buffer->segments);
  readers.buffer.reset();
}

ReaderTable::ReadersByChunk::iterator ReaderTable::RemoveReaders(ReadersByChunk::iterator entry) {
  UnpinChunk(entry->second);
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
