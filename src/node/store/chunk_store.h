// The chunks that a node stores, by group and key.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/environment.h"
#include "node/store/group_store_map.h"
#include "node/store/memory_manager.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

struct NodeOptions;

struct ChunkInfo {
  std::string key;
  Version version;
  ChunkId id;
  uint64_t size_bytes = 0;

  STRIPECACHE_FIELDS(key, version, id, size_bytes)
};

// Returns the range of `buffer` as a payload that pins it and allows a zero-copy send.
Payload MakePayload(std::shared_ptr<const ChunkBuffer> buffer, uint64_t offset = 0,
                    uint64_t size = UINT64_MAX);

class ChunkStore {
 public:
  ChunkStore(Environment& environment, const NodeOptions& options, GroupStoreMap& groups,
             MemoryManager& memory)
      : environment_(environment), options_(options), groups_(groups), memory_(memory) {}

  // Stores a filled buffer. Ignores the fence and the floor. Succeeds without effect if the chunk
  // is stored. Fails with kConflict if another index of its stripe is, or with kOverloaded.
  // A chunk with `is_restored` is no new data, so it adds nothing to GetTurnovers.
  Status InsertChunk(GroupIndex group, std::string_view key, const Version& version, ChunkId id,
                     const std::shared_ptr<ChunkBuffer>& buffer, bool is_restored = false);
  // Fails with kConflict if another index of the stripe is stored.
  Result<bool> HasChunk(GroupIndex group, std::string_view key, ChunkId id) const;
  // Returns the key's chunks, pending and superseded ones included.
  std::vector<ChunkInfo> GetChunks(GroupIndex group, std::string_view key) const;
  // Returns null if the chunk is not stored.
  std::shared_ptr<const ChunkBuffer> PinChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Frees the chunk at once, if it is stored.
  void FreeChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Like FreeChunk, for a corrupt chunk, which the group may still count.
  void FreeDamagedChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Records that chunks of `group` were freed without the group's knowledge.
  void RecordChunkLoss(GroupIndex group);
  // `version` is on a quorum: frees the key's chunks of lower versions after the grace period.
  void FreeSupersededChunks(GroupIndex group, std::string_view key, const Version& version);
  bool IsPinned(const Entry& entry) const { return memory_.GetPool()->IsPinned(entry.chunk); }

  // `listener` runs whenever the result of TakeGroupsWithChunkLoss stops being empty, and at once
  // if it is not. It must not change the store.
  void SetChunkLossListener(std::function<void()> listener);
  std::set<GroupIndex> TakeGroupsWithChunkLoss() {
    return std::exchange(groups_with_chunk_loss_, {});
  }

  // Adds to NodeStatistics::sent_bytes. Call it for each reply that carries chunk bytes.
  void CountSentBytes(uint64_t size_bytes) { sent_bytes_ += size_bytes; }
  uint64_t GetSentBytes() const { return sent_bytes_; }
  // Returns the bytes that the node has stored since its start, divided by its memory.
  double GetTurnovers() const { return turnovers_; }
  // Continues the two counters of a predecessor.
  void RestoreCounters(double turnovers, uint64_t sent_bytes);

 private:
  Environment& environment_;
  const NodeOptions& options_;
  GroupStoreMap& groups_;
  MemoryManager& memory_;
  std::function<void()> on_chunk_loss_;
  std::set<GroupIndex> groups_with_chunk_loss_;
  double turnovers_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace stripecache
