#include "gateway/read_ahead_buffer.h"

#include <algorithm>

namespace stripecache {
namespace {

constexpr size_t kBlockBytes = 256 * kKiB;
// A buffer grows to at most this multiple of the memory that it leaves to the others.
constexpr uint64_t kMaxSizeToFreeRatio = 3;

}  // namespace

bool ReadAheadBuffer::ReceiveBytes(ByteStream& stream) {
  if (free_bytes_ == 0) {
    if (account_.GetHeldBytes() + kBlockBytes + size_bytes_ / kMaxSizeToFreeRatio >
        account_.GetBudget().GetReadAheadLimitBytes())
      return false;
    Result<Buffer> block = account_.AllocateBuffer(kBlockBytes, 0, 0s);
    if (!block.IsOk()) return false;
    block->bytes = block->bytes.first(0);
    blocks_.push_back(*std::move(block));
    free_bytes_ = kBlockBytes;
  }
  MutableByteSpan& bytes = blocks_.back().bytes;
  iovec vector{bytes.data() + bytes.size(), free_bytes_};
  const Result<size_t> result = stream.ReadBytes({&vector, 1});
  const size_t size = result.IsOk() ? *result : 0;
  bytes = {bytes.data(), bytes.size() + size};
  free_bytes_ -= size;
  size_bytes_ += size;
  if (bytes.empty()) {
    blocks_.pop_back();
    free_bytes_ = 0;
  }
  return size > 0;
}

std::string ReadAheadBuffer::CopyBytes() const {
  std::string bytes;
  for (const Buffer& block : blocks_) bytes += AsText(block.bytes);
  return bytes;
}

size_t ReadAheadBuffer::TakeBytes(MutableByteSpan destination) {
  if (size_bytes_ == 0) return 0;
  MutableByteSpan& bytes = blocks_.front().bytes;
  const size_t size = std::min(destination.size(), bytes.size());
  std::ranges::copy(bytes.first(size), destination.begin());
  bytes = bytes.subspan(size);
  size_bytes_ -= size;
  if (bytes.empty()) blocks_.pop_front();
  if (blocks_.empty()) free_bytes_ = 0;
  return size;
}

}  // namespace stripecache
