#include "node/store/chunk_store.h"

#include "node/node_options.h"

namespace stripecache {

Payload MakePayload(std::shared_ptr<const ChunkBuffer> buffer, uint64_t offset, uint64_t size) {
  Payload payload{.segments = AsConstSegments(SliceSegments(buffer->segments, offset, size)),
                  .zero_copy_reference_count = buffer->zero_copy_reference_count};
  payload.owner = std::move(buffer);
  return payload;
}

Status ChunkStore::InsertChunk(GroupIndex group, std::string_view key, const Version& version,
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

Result<bool> ChunkStore::HasChunk(GroupIndex group, std::string_view key, ChunkId id) const {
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

std::vector<ChunkInfo> ChunkStore::GetChunks(GroupIndex group, std::string_view key) const {
  std::vector<ChunkInfo> chunks;
  if (const GroupStore* state = groups_.FindGroup(group)) {
    for (const ChunkView& chunk : state->GetChunks(key)) {
      chunks.push_back({std::string(key), chunk.version, chunk.id, chunk.size_bytes});
    }
  }
  return chunks;
}

std::shared_ptr<const ChunkBuffer> ChunkStore::PinChunk(GroupIndex group, std::string_view key,
                                                        ChunkId id) {
  const GroupStore* state = groups_.FindGroup(group);
  return state != nullptr ? state->PinChunk(key, id) : nullptr;
}

void ChunkStore::FreeChunk(GroupIndex group, std::string_view key, ChunkId id) {
  if (GroupStore* state = groups_.FindGroup(group)) state->FreeChunk(key, id);
}

void ChunkStore::FreeDamagedChunk(GroupIndex group, std::string_view key, ChunkId id) {
  FreeChunk(group, key, id);
  RecordChunkLoss(group);
}

void ChunkStore::RecordChunkLoss(GroupIndex group) {
  const bool is_first = groups_with_chunk_loss_.empty();
  groups_with_chunk_loss_.insert(group);
  if (is_first && on_chunk_loss_) on_chunk_loss_();
}

void ChunkStore::SetChunkLossListener(std::function<void()> listener) {
  on_chunk_loss_ = std::move(listener);
  if (!groups_with_chunk_loss_.empty()) on_chunk_loss_();
}

void ChunkStore::FreeSupersededChunks(GroupIndex group, std::string_view key,
                                      const Version& version) {
  memory_.StartGracePeriod(group, key, version);
}

void ChunkStore::RestoreCounters(double turnovers, uint64_t sent_bytes) {
  turnovers_ = turnovers >= 0 && turnovers < 1e12 ? turnovers : 0;
  sent_bytes_ = sent_bytes;
}

}  // namespace stripecache
