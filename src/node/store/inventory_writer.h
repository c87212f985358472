// Encodes the inventory of a node's memory for its next process.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "common/bytes.h"
#include "protocol/record.h"

namespace stripecache {

class MemoryPool;

// Produces the encoding of ByteWriter, but never allocates. It runs after the process has ended at
// an arbitrary instruction, when the allocator may be locked.
class InventoryWriter {
 public:
  explicit InventoryWriter(absl::FunctionRef<void(ByteSpan)> write_bytes)
      : write_bytes_(write_bytes) {}

  void WriteBytes(ByteSpan bytes) const { write_bytes_(bytes); }
  template <FixedWidthValue... Values>
  void WriteValues(Values... values) const {
    (write_bytes_(std::as_bytes(std::span(&values, 1))), ...);
  }
  void WriteVersion(const Version& version) const {
    WriteValues(version.generation, version.counter, version.writer_id, version.is_evicted);
  }
  // The elements are contiguous, and their encoding is their bytes.
  void WriteList(const auto& elements) const {
    WriteValues(static_cast<uint32_t>(elements.size()));
    write_bytes_(std::as_bytes(std::span(elements.data(), elements.size())));
  }
  // Produces the encoding of PoolRegions.
  void WriteRegions(const MemoryPool& pool) const;

 private:
  absl::FunctionRef<void(ByteSpan)> write_bytes_;
};

}  // namespace stripecache
