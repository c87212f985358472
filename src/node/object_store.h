// A node's records and chunks, and the clock, fence and floor of each of its groups.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "net/environment.h"
#include "protocol/record.h"
#include "protocol/storage_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

struct NodeOptions;

struct GroupVersions {
  Version clock;
  Version fence;
  Version floor;

  STRIPECACHE_FIELDS(clock, fence, floor)
  bool operator==(const GroupVersions&) const = default;
};

// Maintained incrementally, so reading it is free.
struct GroupSummary {
  ObjectTotals objects;
  uint64_t tombstone_count = 0;
  uint64_t chunk_count = 0;
  uint64_t chunk_bytes = 0;
  // Pending and superseded chunks: those that this node's record of their key does not name.
  uint64_t unreferenced_chunk_count = 0;
  // Equal on two members if they store the same keys at the same versions.
  uint64_t record_digest = 0;
  // Changes whenever a record or the set of chunks does.
  uint64_t modification_count = 0;
};

struct ChunkInfo {
  std::string key;
  Version version;
  ChunkId id;
  uint64_t size_bytes = 0;

  STRIPECACHE_FIELDS(key, version, id, size_bytes)
};

// Everything that a node stores for a range of keys, sorted by key.
struct GroupPage {
  std::vector<KeyedRecord> records;
  std::vector<ChunkInfo> chunks;
  // The `start_after` of the next page. Empty if this page reaches the end of the group.
  std::string last_key;

  STRIPECACHE_FIELDS(records, chunks, last_key)
};

// Returns the range of `buffer` as a payload that pins it and allows a zero-copy send.
Payload MakePayload(std::shared_ptr<const ChunkBuffer> buffer, uint64_t offset = 0,
                    uint64_t size = UINT64_MAX);

// Knows nothing of membership: a group that was never written is empty, with zero versions.
class ObjectStore {
 public:
  ObjectStore(Environment& environment, const NodeOptions& options);
  ~ObjectStore();

  GroupVersions GetVersions(GroupIndex group) const;
  // Raises each of the three to at least the given one. Raising the floor drops nothing.
  void RaiseVersions(GroupIndex group, const GroupVersions& versions);
  GroupSummary GetSummary(GroupIndex group) const;
  // Covers at most `max_key_count` keys that are greater than `start_after`.
  GroupPage ReadPage(GroupIndex group, std::string_view start_after, size_t max_key_count);
  // Discards the records and zeroes the versions. The chunks stay, as pending ones.
  void DiscardRecords(GroupIndex group);
  // Discards the records, the versions and the chunks.
  void DropGroup(GroupIndex group);

  // Returns the stored record, which becomes a kExpired tombstone when its time to live ends, or
  // kNoRecord at the floor.
  Record GetRecord(GroupIndex group, std::string_view key);
  // Stores `record` unless the stored version is at least as high. Ignores the fence. Fails with
  // kFenced if the key has no record and the version is at most the floor, so a state transfer
  // merges the records before it raises the floor. Fails with kInvalidArgument for an invalid key
  // or record, and with kOverloaded if memory is exhausted.
  Status MergeRecord(GroupIndex group, std::string_view key, const Record& record);
  // Removes the key's record if it is a tombstone of exactly `version`, at most the floor.
  void DropTombstone(GroupIndex group, std::string_view key, const Version& version);

  // Returns memory for a chunk, which counts toward the limit until it is released. The caller
  // fills the segments and sets block_checksums; a hot replica just keeps the pointer. Fails with
  // kOverloaded, after which eviction makes room, or with kInvalidArgument if it can never fit.
  Result<std::shared_ptr<ChunkBuffer>> AllocateChunk(uint64_t size_bytes);
  // Stores a filled buffer. Ignores the fence and the floor. Succeeds without effect if the chunk
  // is stored. Fails with kConflict if another index of its stripe is, or with kOverloaded.
  Status InsertChunk(GroupIndex group, std::string_view key, const Version& version, ChunkId id,
                     const std::shared_ptr<ChunkBuffer>& buffer);
  // Returns the key's chunks, pending and superseded ones included.
  std::vector<ChunkInfo> GetChunks(GroupIndex group, std::string_view key) const;
  // Returns null if the chunk is not stored.
  std::shared_ptr<const ChunkBuffer> PinChunk(GroupIndex group, std::string_view key, ChunkId id);
  // Frees the chunk at once, if it is stored.
  void FreeChunk(GroupIndex group, std::string_view key, ChunkId id);
  // `version` is on a quorum: frees the key's chunks of lower versions after the grace period.
  void FreeSupersededChunks(GroupIndex group, std::string_view key, const Version& version);

  // Adds to NodeStatistics::sent_bytes. Call it for each reply that carries chunk bytes.
  void CountSentBytes(uint64_t size_bytes);
};

}  // namespace stripecache
