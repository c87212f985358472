// The variable-length encoding of unsigned integers.
#pragma once

#include <cstdint>

#include "common/serialization.h"

namespace stripecache {

// An unsigned LEB128 integer of at most `kMaxByteCount` bytes.
template <int kMaxByteCount>
struct BasicVarint {
  uint64_t value = 0;

  void WriteTo(ByteWriter& writer) const {
    uint64_t remainder = value;
    for (; remainder >= 0x80; remainder >>= 7) {
      writer.WriteFields(static_cast<uint8_t>(remainder | 0x80));
    }
    writer.WriteFields(static_cast<uint8_t>(remainder));
  }

  bool ReadFrom(ByteReader& reader) {
    uint8_t byte = 0;
    for (int shift = 0; shift < 7 * kMaxByteCount && reader.ReadFields(byte); shift += 7) {
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return true;
    }
    return false;
  }
};

using Varint = BasicVarint<4>;
using Varint64 = BasicVarint<10>;

}  // namespace stripecache
