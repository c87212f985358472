// Copies or decodes a chunk from other nodes, a window at a time, and stores it.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "node/membership/route_table.h"
#include "node/node_context.h"
#include "protocol/chunk_sink.h"
#include "protocol/maintenance_messages.h"
#include "storage/chunk_buffer.h"

namespace stripecache {

// Returns false unless the node still votes in `group`, and its record names the stripe of `task`.
bool StoreRestoredChunk(NodeContext& context, GroupIndex group, const RestoreTask& task,
                        const std::shared_ptr<ChunkBuffer>& buffer);

class ChunkRestore {
 public:
  // Bytes of each source chunk that are in memory at once.
  static constexpr uint64_t kWindowBytes = 2 * kBlockBytes;

  using BufferMap = std::map<uint8_t, std::shared_ptr<ChunkBuffer>>;  // By chunk index.

  struct Callbacks {
    // Charges the start of `read_count` chunks and `size_bytes` to the rate limit. Returns how long
    // to wait before reading, which applies from the second window on.
    std::function<Duration(size_t read_count, uint64_t size_bytes)> reserve_reads;
    std::function<void()> on_stored;
    // Receives the filled buffer of each of task.other_receivers that has one.
    std::function<void(const RestoreTask&, const ChunkHolder& receiver,
                       std::shared_ptr<ChunkBuffer>)>
        on_decoded;
    // Runs once, after the constructor, with the holders that timed out or were unreachable. It may
    // destroy this object.
    std::function<void(const std::vector<Address>& failed_holders)> on_done;
  };

  // Requires: task.stripe is valid, and task.holders is either one holder of task.index, or
  // k holders of distinct other indexes. `buffers` have the size of a chunk. One is for task.index,
  // and any others are for indexes that are not read.
  ChunkRestore(NodeContext& context, RouteTable& routes, GroupIndex group, RestoreTask task,
               BufferMap buffers, Callbacks callbacks);

  uint64_t GetMaxWindowSize() const { return std::min(kWindowBytes, task_.stripe.GetChunkSize()); }

 private:
  // A chunk that is read or computed.
  struct Column {
    ChunkId id;
    std::vector<uint64_t> block_checksums;
    MutableSegments window;
    std::vector<std::byte> scratch;  // Backs `window`, unless the chunk is in buffers_.
    std::shared_ptr<ChunkSink> sink;
    PeerRoute route;
    Handle call;
    bool is_pending = false;
  };

  void ScheduleWindow();
  void ReadWindow();
  // Fails the restore once a holder has sent nothing for call_timeout, or after `check_count`
  // times.
  void ScheduleSilenceCheck(int check_count);
  PayloadReceiver HandleReadReply(size_t source_index, Response<ReadChunkRequest> response);
  void HandleWindowReceived(size_t source_index, const Status& status);
  void DecodeWindow();
  void StoreChunk();
  bool MatchesObjectChecksum() const;
  std::vector<uint64_t> ComputeWindowChecksums(const Column& column) const;
  uint64_t GetWindowSize() const;
  void FinishRestore(std::string_view event, const std::vector<Address>& failed_holders = {});

  NodeContext& context_;
  RouteTable& routes_;
  const GroupIndex group_;
  const RestoreTask task_;
  Callbacks callbacks_;
  const BufferMap buffers_;
  std::vector<Column> sources_;  // Follows task_.holders.
  // Those of buffers_, and the absent data chunks that the object checksum covers. None in a copy.
  std::vector<Column> decoded_;
  uint64_t offset_ = 0;
  Handle timer_;
};

}  // namespace stripecache
