#include "node/data/partial_chunk_table.h"

#include <algorithm>

namespace stripecache {
namespace {

// Counting checks keeps a pause of this process from looking like a stall of the writers.
constexpr Duration kCheckInterval = 1s;
constexpr int kMaxIdleCheckCount = 10;
constexpr size_t kMaxEntryCountForClosing = 4096;

}  // namespace

Result<std::shared_ptr<PartialChunk>> PartialChunkTable::FindChunk(const UploadRequest& request) {
  const auto entry = entries_.find({request.chunk.stripe_id, request.key});
  if (entry == entries_.end()) return std::shared_ptr<PartialChunk>();
  if (const std::shared_ptr<PartialChunk>& chunk = entry->second.chunk) {
    const UploadRequest& first = chunk->first_request;
    if (request.attempt > first.attempt) {
      entries_.erase(entry);
      return std::shared_ptr<PartialChunk>();
    }
    const auto get_identity = [](const UploadRequest& part) {
      return std::tie(part.version, part.chunk, part.chunk_bytes, part.attempt);
    };
    if (get_identity(request) == get_identity(first)) return chunk;
  }
  return Status(StatusCode::kConflict, "the part does not belong to an upload in progress");
}

void PartialChunkTable::KeepChunk(std::shared_ptr<PartialChunk> chunk,
                                  const Responder<UploadRequest>& sender) {
  const UploadId id{chunk->first_request.chunk.stripe_id, chunk->first_request.key};
  SetEntry(id, {std::move(chunk), sender});
}

void PartialChunkTable::RestartTimeout(const UploadId& id) {
  const auto entry = entries_.find(id);
  if (entry != entries_.end()) entry->second.idle_check_count = 0;
}

bool PartialChunkTable::RemoveIdleChunkAbove(const Version& version) {
  using enum PartialChunk::BlockState;
  auto highest = entries_.end();
  Version highest_version = version;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const PartialChunk* chunk = entry->second.chunk.get();
    if (chunk != nullptr && chunk->first_request.version > highest_version &&
        std::ranges::count(chunk->blocks, kReceiving) == 0 &&
        std::ranges::count(chunk->blocks, kVerified) <= std::ssize(chunk->blocks) / 4) {
      highest = entry;
      highest_version = chunk->first_request.version;
    }
  }
  if (highest == entries_.end()) return false;
  entries_.erase(highest);
  return true;
}

void PartialChunkTable::CloseStripe(const UploadId& id) {
  RemoveChunk(id);
  if (entries_.size() < kMaxEntryCountForClosing) SetEntry(id, {});
}

void PartialChunkTable::SetEntry(const UploadId& id, Entry entry) {
  if (entries_.empty()) ScheduleCheck();
  entries_[id] = std::move(entry);
}

void PartialChunkTable::ScheduleCheck() {
  timer_ = environment_.StartTimer(kCheckInterval, [this] {
    for (auto position = entries_.begin(); position != entries_.end();) {
      Entry& entry = position->second;
      const bool is_expired = ++entry.idle_check_count > kMaxIdleCheckCount ||
                              (entry.sender && !entry.sender->IsConnected());
      if (is_expired && entry.chunk) environment_.CountEvent("data.partial_chunk_expired");
      position = is_expired ? entries_.erase(position) : std::next(position);
    }
    if (!entries_.empty()) ScheduleCheck();
  });
}

}  // namespace stripecache
