// Verifies the checksums of all stored chunks in a slow cycle, and frees the corrupt ones. The
// group's next survey finds them missing.
#pragma once

#include <string>
#include <vector>

#include "node/node_context.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {

class Scrubber {
 public:
  explicit Scrubber(NodeContext& context);

  // Verifies every chunk once more, with the steps in quick succession.
  void StartFastCycle();

 private:
  void ScheduleStep();
  void RunStep();
  // Refills `chunks_` from the cursor, possibly with nothing. Returns false at the end of a cycle.
  bool ListNextChunks();
  // Returns the bytes that it read.
  uint64_t VerifyNextBlock();

  NodeContext& context_;
  bool is_fast_cycle_ = false;
  GroupIndex next_group_ = 0;
  std::string start_after_;
  // Chunks of `group_` that remain to be verified. The last one is verified up to block_index_.
  GroupIndex group_ = 0;
  std::vector<KeyedChunk> chunks_;
  uint64_t block_index_ = 0;
  Handle timer_;
};

}  // namespace stripecache
