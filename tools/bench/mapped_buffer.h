// An anonymous memory mapping, committed on first use.
#pragma once

#include <sys/mman.h>

#include "common/bytes.h"
#include "common/status.h"

namespace stripecache {

class MappedBuffer {
 public:
  // Whether processes that are forked later see each other's writes.
  enum Sharing { kPrivate = MAP_PRIVATE, kShared = MAP_SHARED };

  // The bytes are zero. Requires size_bytes > 0.
  MappedBuffer(size_t size_bytes, Sharing sharing) {
    void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                         sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(address != MAP_FAILED, "cannot map {} bytes", size_bytes);
    madvise(address, size_bytes, MADV_HUGEPAGE);
    bytes_ = {static_cast<std::byte*>(address), size_bytes};
  }
  MappedBuffer(const MappedBuffer&) = delete;
  MappedBuffer& operator=(const MappedBuffer&) = delete;
  ~MappedBuffer() { munmap(bytes_.data(), bytes_.size()); }

  MutableByteSpan GetBytes() const { return bytes_; }

 private:
  MutableByteSpan bytes_;
};

}  // namespace stripecache
