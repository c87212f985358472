// Input that has left a connection's socket, but has not been parsed.
#pragma once

#include <deque>
#include <string>

#include "gateway/buffer_budget.h"
#include "net/connection/byte_stream.h"

namespace stripecache {

// One thread uses a buffer.
class ReadAheadBuffer {
 public:
  // All connections share `account`, which may hold a sixteenth of its budget.
  explicit ReadAheadBuffer(BudgetAccount& account) : account_(account) {}

  size_t GetSize() const { return size_bytes_; }
  // Requires a size above zero.
  std::byte GetLastByte() const { return blocks_.back().bytes.back(); }
  std::string CopyBytes() const;
  // Receives once, without waiting. Returns false if `stream` has no bytes, or no memory is free.
  bool ReceiveBytes(ByteStream& stream);
  // Returns the size of the prefix of `destination` that was filled.
  size_t TakeBytes(MutableByteSpan destination);

 private:
  BudgetAccount& account_;
  std::deque<Buffer> blocks_;  // The `bytes` of each are its unread part.
  size_t free_bytes_ = 0;      // After the unread part of the last block.
  size_t size_bytes_ = 0;
};

}  // namespace stripecache
