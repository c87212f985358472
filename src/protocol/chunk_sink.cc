#include "protocol/chunk_sink.h"

#include <algorithm>
#include <utility>

#include "net/connection/staging_buffer.h"

namespace stripecache {

ChunkSink::ChunkSink(ChunkId chunk, MutableSegments buffer, std::vector<uint64_t> block_checksums,
                     uint64_t offset, std::shared_ptr<void> owner, OmittedBytes omitted)
    : chunk_(chunk),
      buffer_(std::move(buffer)),
      begin_offset_(offset + omitted.head_bytes),
      end_offset_(begin_offset_ + GetTotalSize(buffer_)),
      block_checksums_(std::move(block_checksums)),
      owner_(std::move(owner)),
      omitted_(omitted),
      offset_(begin_offset_),
      partial_checksum_(omitted.head_checksum),
      verified_offset_(offset) {
  CHECK(block_checksums_.size() == GetBlockCount(end_offset_ - offset) && offset % kBlockBytes == 0,
        "{} checksums for the offsets {} to {}", block_checksums_.size(), offset, end_offset_);
}

MutableByteSpan ChunkSink::GetBuffer() {
  const MutableByteSpan destination = GetContiguousBytes(buffer_, GetReceivedBytes());
  if (!ShouldStagePayload(end_offset_ - begin_offset_)) return destination;
  const MutableByteSpan staging_buffer = GetStagingBuffer();
  return staging_buffer.first(std::min(staging_buffer.size(), destination.size()));
}

void ChunkSink::CommitBytes(size_t size) {
  ByteSpan bytes = GetBuffer().first(size);
  if (ShouldStagePayload(end_offset_ - begin_offset_)) {
    CopyNonTemporal(bytes, GetContiguousBytes(buffer_, GetReceivedBytes()).data());
  }
  uint64_t offset = offset_.fetch_add(size);
  while (!bytes.empty()) {
    const uint64_t block_index = offset / kBlockBytes;
    const uint64_t block_end = std::min(end_offset_, (block_index + 1) * kBlockBytes);
    const size_t step = std::min<uint64_t>(bytes.size(), block_end - offset);
    if (offset % kBlockBytes == 0) partial_checksum_ = GetChecksumSeed(chunk_, offset);
    partial_checksum_ = ExtendChecksum(partial_checksum_, bytes.first(step));
    bytes = bytes.subspan(step);
    offset += step;
    if (offset == block_end) {
      if (offset == end_offset_ && omitted_.tail_bytes > 0)
        partial_checksum_ = omitted_.ExtendByTail(partial_checksum_);
      if (partial_checksum_ != GetBlockChecksum(block_index)) is_corrupt_ = true;
      if (!is_corrupt_) verified_offset_ = offset;
    }
  }
}

}  // namespace stripecache
