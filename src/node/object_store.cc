#include "node/object_store.h"

namespace stripecache {

Payload MakePayload(std::shared_ptr<const ChunkBuffer> buffer, uint64_t offset, uint64_t size) {
  Payload payload{.segments = AsConstSegments(SliceSegments(buffer->segments, offset, size)),
                  .zero_copy_reference_count = buffer->zero_copy_reference_count};
  payload.owner = std::move(buffer);
  return payload;
}

}  // namespace stripecache
