// Reads values and ranges into memory that counts toward a gateway's BufferBudget.
#pragma once

#include "gateway/gateway_context.h"

namespace stripecache {

// The bytes of one version from `offset` on.
struct ValueReply {
  Buffer buffer;
  std::string version;
  uint64_t offset = 0;
};

// The memory of one get.
struct GetMemory {
  Buffer buffer;
  std::shared_ptr<void> working_memory;
  uint64_t working_bytes = 0;
};

// Reads `size_bytes` at value.offset into a new value.buffer. A read that needs more working
// memory, usually for decoding, starts again: reserving that in advance would make commands wait,
// and slow replies free their buffers, on a healthy cluster.
Result<ObjectInfo> ReadRange(GatewayContext& gateway, BudgetAccount& account, std::string_view key,
                             uint64_t size_bytes, ValueReply& value);

// Makes `memory` sufficient for a get of the value with `info`, and returns its buffer.
Result<MutableByteSpan> ProvideBuffer(BudgetAccount& account, GetMemory& memory,
                                      const ObjectInfo& info, Duration timeout,
                                      bool includes_parity = true);

}  // namespace stripecache
