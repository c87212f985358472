// The chunks of which a node has received only some parts.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/data_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

// One attempt to upload a chunk. At most one part at a time writes a block, and none once the block
// is verified, so a repeated part cannot damage a stored chunk.
struct PartialChunk {
  enum class BlockState : uint8_t { kMissing, kReceiving, kVerified };

  UploadRequest first_request;
  std::shared_ptr<ChunkBuffer> buffer;
  std::vector<BlockState> blocks;
  std::shared_ptr<const void> registration;  // With the UploadTracker.
};

// An entry ends when its chunk is complete, or when its writer disconnects or stops sending.
class PartialChunkTable {
 public:
  // The writer chooses a stripe id, so only the key keeps the uploads of two tokens apart.
  using UploadId = std::pair<StripeId, std::string>;

  explicit PartialChunkTable(Environment& environment) : environment_(environment) {}

  // Returns null if `request` starts an attempt. Fails with kConflict if it belongs to an earlier
  // attempt or a closed stripe, or contradicts the earlier parts.
  Result<std::shared_ptr<PartialChunk>> FindChunk(const UploadRequest& request);
  // Adds `chunk`, or restarts its timeout.
  void KeepChunk(std::shared_ptr<PartialChunk> chunk, const Responder<UploadRequest>& sender);
  void RestartTimeout(const UploadId& id);
  void RemoveChunk(const UploadId& id) { entries_.erase(id); }
  // Removes the chunk with the highest version above `version`, among those that have at most a
  // quarter of their blocks and are receiving none. Returns whether there was one.
  bool RemoveIdleChunkAbove(const Version& version);
  // Like RemoveChunk, and also rejects the parts that are still on their way.
  void CloseStripe(const UploadId& id);

 private:
  struct Entry {
    std::shared_ptr<PartialChunk> chunk;  // Null for a closed stripe.
    std::optional<Responder<UploadRequest>> sender;
    int idle_check_count = 0;
  };

  void SetEntry(const UploadId& id, Entry entry);
  void ScheduleCheck();

  Environment& environment_;
  std::map<UploadId, Entry> entries_;
  Handle timer_;
};

}  // namespace stripecache
