// Encodes a node's state after its process has ended at an arbitrary instruction.
#pragma once

#include <string>

#include "common/serialization.h"
#include "node/store/inventory_writer.h"

namespace stripecache {

// Allocates nothing if each call fits in the capacity of `buffer`.
class CrashStateWriter {
 public:
  // Exceeds the encoding of a list with an entry of 8 bytes for each of kMaxGroupCount groups.
  static constexpr size_t kBufferBytes = 256 * kKiB;

  CrashStateWriter(const InventoryWriter& output, std::string& buffer)
      : output_(output), buffer_(buffer) {}

  // Requires that the WriteTo methods of `fields` do not allocate.
  void WriteFields(const auto&... fields) const {
    WriteEncoding([&](ByteWriter& writer) { writer.WriteFields(fields...); });
  }
  void WriteEncoding(absl::FunctionRef<void(ByteWriter&)> encode) const {
    ByteWriter writer(std::move(buffer_));
    encode(writer);
    buffer_ = writer.TakeBytes();
    WriteBytes(AsBytes(buffer_));
  }
  void WriteBytes(ByteSpan bytes) const { output_.WriteBytes(bytes); }

 private:
  const InventoryWriter& output_;
  std::string& buffer_;
};

}  // namespace stripecache
