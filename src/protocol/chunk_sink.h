// Receives blocks of a chunk into their final buffer, and verifies each block while it is in the
// CPU cache.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "coding/checksum.h"
#include "net/environment.h"
#include "protocol/omitted_bytes.h"

namespace stripecache {

// The const methods are safe while a transfer thread fills the sink.
class ChunkSink final : public PayloadSink {
 public:
  // `buffer` and `block_checksums` cover the payload, which starts at `offset` in the chunk, a
  // multiple of kBlockBytes, and ends with a block. `owner` keeps `buffer` valid. The
  // payload and `buffer` lack the `omitted` bytes.
  ChunkSink(ChunkId chunk, MutableSegments buffer, std::vector<uint64_t> block_checksums,
            uint64_t offset = 0, std::shared_ptr<void> owner = nullptr, OmittedBytes omitted = {});

  MutableByteSpan GetBuffer() override;
  void CommitBytes(size_t size) override;

  // Returns the end of the last verified block. It stops advancing at a corrupt block.
  uint64_t GetVerifiedOffset() const { return verified_offset_; }
  bool IsComplete() const { return verified_offset_ == end_offset_; }
  bool IsCorrupt() const { return is_corrupt_; }
  uint64_t GetReceivedBytes() const { return offset_ - begin_offset_; }
  // `block_index` counts from the start of the chunk.
  uint64_t GetBlockChecksum(uint64_t block_index) const {
    return block_checksums_[block_index - begin_offset_ / kBlockBytes];
  }

 private:
  const ChunkId chunk_;
  const MutableSegments buffer_;
  const uint64_t begin_offset_;
  const uint64_t end_offset_;
  const std::vector<uint64_t> block_checksums_;
  const std::shared_ptr<void> owner_;
  const OmittedBytes omitted_;
  std::atomic<uint64_t> offset_;
  uint64_t partial_checksum_ = 0;
  std::atomic<uint64_t> verified_offset_;
  std::atomic<bool> is_corrupt_ = false;
};

}  // namespace stripecache
