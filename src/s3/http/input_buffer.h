// Buffers a stream of bytes for a parser, and passes large reads through.
#pragma once

#include <array>
#include <cstring>
#include <functional>

#include "common/bytes.h"
#include "s3/s3_error.h"

namespace stripecache {

// Waits for at least one byte, and returns the count. Returns 0 at the end of the stream.
using ReceiveFunction = std::function<Result<size_t>(MutableByteSpan destination)>;

class InputBuffer {
 public:
  static constexpr size_t kCapacityBytes = 16 * kKiB;

  explicit InputBuffer(ReceiveFunction receive) : receive_(std::move(receive)) {}

  std::string_view GetBytes() const { return {block_.data() + start_, end_ - start_}; }
  void ConsumeBytes(size_t size) { start_ += size; }

  // Extends GetBytes. Fails at the end of the stream, and if the buffer is full.
  Status ReceiveMore() {
    std::memmove(block_.data(), block_.data() + start_, end_ - start_);
    end_ -= std::exchange(start_, 0);
    if (end_ == block_.size()) {
      return MakeError(S3Error::kBadRequest, "a header exceeds the limit of {} bytes",
                       kCapacityBytes);
    }
    ASSIGN_OR_RETURN(const size_t size,
                     ReceiveSome(std::as_writable_bytes(std::span(block_).subspan(end_))));
    end_ += size;
    return {};
  }

  Result<bool> IsAtEnd() {
    if (start_ < end_) return false;
    ASSIGN_OR_RETURN(const size_t size, receive_(std::as_writable_bytes(std::span(block_))));
    start_ = 0;
    end_ = size;
    return size == 0;
  }

  // Returns at least one byte. Requires that `destination` is not empty.
  Result<size_t> ReadSome(MutableByteSpan destination) {
    if (start_ == end_) return ReceiveSome(destination);
    const size_t size = std::min(destination.size(), end_ - start_);
    std::memcpy(destination.data(), block_.data() + start_, size);
    ConsumeBytes(size);
    return size;
  }

 private:
  Result<size_t> ReceiveSome(MutableByteSpan destination) {
    ASSIGN_OR_RETURN(const size_t size, receive_(destination));
    if (size == 0) return MakeError(S3Error::kIncompleteBody, "the request ends too early");
    return size;
  }

  const ReceiveFunction receive_;
  std::array<char, kCapacityBytes> block_;
  size_t start_ = 0;
  size_t end_ = 0;
};

}  // namespace stripecache
