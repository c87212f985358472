// Keeps an overwritten chunk readable for the gets that have started on it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "node/node_context.h"
#include "protocol/record.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

// A get requests a chunk in several parts, which on a slow link takes longer than the store's grace
// period. Without this table, frequent overwrites would restart such a get forever. A chunk is
// pinned only once it is superseded, so other chunks stay movable and evictable.
class ReaderTable {
 public:
  explicit ReaderTable(NodeContext& context) : context_(context) {}

  // A get will request more of `chunk`.
  void AddReader(ChunkId chunk, uint32_t reader_id);
  // A reader ends with its request for the chunk's last block, or after a long time without one.
  void RecordRequest(ChunkId chunk, uint32_t reader_id, bool includes_last_block);

  // Call before the store frees the key's chunks below `version`.
  void PinSupersededChunks(GroupIndex group, std::string_view key, const Version& version);
  // Returns null if the table does not pin `chunk` of `key`.
  std::shared_ptr<const ChunkBuffer> FindChunk(std::string_view key, ChunkId chunk) const;

 private:
  struct Readers {
    std::vector<uint32_t> ids;
    bool has_unlisted_readers = false;  // Then only the timeout ends the entry.
    std::optional<uint32_t> oldest_id;
    TimePoint last_request_time;
    std::shared_ptr<const ChunkBuffer> buffer;
    std::string key;  // Of `buffer`. A token that may read another key must not get it.
  };
  using ReadersByChunk = absl::btree_map<ChunkId, Readers>;

  static bool HasPriority(const Readers& left, const Readers& right);
  // Unpins the chunks of younger gets if necessary, so that the oldest get never starts again.
  bool MakeRoomFor(const Readers& readers);
  void UnpinChunk(Readers& readers);
  ReadersByChunk::iterator RemoveReaders(ReadersByChunk::iterator entry);
  void ScheduleExpiry();

  NodeContext& context_;
  ReadersByChunk readers_;
  uint64_t pinned_bytes_ = 0;
  bool is_expiry_scheduled_ = false;
  Handle expiry_timer_;
};

}  // namespace stripecache
