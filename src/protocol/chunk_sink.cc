#include "protocol/chunk_sink.h"

#include <algorithm>
#include <utility>

#include "net/connection/staging_buffer.h"

namespace stripecache {

ChunkSink::ChunkSink(ChunkId chunk, MutableSegments buffer, std::vector<uint64_t> block_checksums,
                     uint64_t offset, std::shared_ptr<void> owner)
    : chunk_(chunk),
      buffer_(std::move(buffer)),
      chunk_size_(GetTotalSize(buffer_)),
      block_checksums_(std::move(block_checksums)),
      owner_(std::move(owner)),
      offset_(offset),
      verified_offset_(offset) {
  CHECK(block_checksums_.size() == GetBlockCount(chunk_size_) && offset % kBlockBytes == 0,
        "{} checksums, chunk size {}, offset {}", block_checksums_.size(), chunk_size_, offset);
}

MutableByteSpan ChunkSink::GetBuffer() {
  const MutableByteSpan destination = GetContiguousBytes(buffer_, offset_);
  if (!ShouldStagePayload(chunk_size_)) return destination;
  const MutableByteSpan staging_buffer = GetStagingBuffer();
  return staging_buffer.first(std::min(staging_buffer.size(), destination.size()));
}

void ChunkSink::CommitBytes(size_t size) {
  ByteSpan bytes = GetBuffer().first(size);
  if (ShouldStagePayload(chunk_size_)) {
    CopyNonTemporal(bytes, GetContiguousBytes(buffer_, offset_).data());
  }
  while (!bytes.empty()) {
    const uint64_t block_index = offset_ / kBlockBytes;
    const uint64_t block_end = std::min(chunk_size_, (block_index + 1) * kBlockBytes);
    const size_t step = std::min<uint64_t>(bytes.size(), block_end - offset_);
    if (offset_ % kBlockBytes == 0) partial_checksum_ = GetChecksumSeed(chunk_, offset_);
    partial_checksum_ = ExtendChecksum(partial_checksum_, bytes.first(step));
    bytes = bytes.subspan(step);
    offset_ += step;
    if (offset_ == block_end) {
      if (partial_checksum_ != block_checksums_[block_index]) is_corrupt_ = true;
      if (!is_corrupt_) verified_offset_ = offset_;
    }
  }
}

}  // namespace stripecache
