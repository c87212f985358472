// Values that identify their set, so that a reader detects corrupt, truncated and mixed bytes.
#pragma once

#include <cstdint>
#include <optional>

#include "common/bytes.h"

namespace stripecache {

inline constexpr size_t kMinTestValueBytes = 16;

// Every 8 bytes depend on `value_id`, their offset and the size, which is at least
// kMinTestValueBytes. `value_id` also selects whether none, all or a part of the value compresses.
void FillTestValue(uint64_t value_id, MutableByteSpan value);

// Returns whether `range` is the bytes from `offset` of such a value of `value_size` bytes. Ignores
// the part of `range` that passes the end of the value.
bool MatchesTestValue(uint64_t value_id, uint64_t value_size, uint64_t offset, ByteSpan range);

// Returns the value_id if `value` is exactly what FillTestValue wrote.
std::optional<uint64_t> IdentifyTestValue(ByteSpan value);

}  // namespace stripecache
