#include "client/read/scratch_allocator.h"

namespace stripecache {
namespace {

uint64_t GetMaxCapacity(uint64_t size_bytes) {
  const uint64_t capacity_bytes = ComputeBufferCapacity(size_bytes);
  return capacity_bytes + capacity_bytes / kLimitedPoolExcessDivisor;
}

}  // namespace

bool ScratchAllocator::CanAllocate(uint64_t size_bytes) const {
  return GetMaxCapacity(size_bytes) <= GetFreeBytes();
}

Result<Buffer> ScratchAllocator::AllocateBuffer(uint64_t size_bytes) const {
  if (!HasLimit()) return AllocatePooledBuffer(size_bytes);
  const uint64_t charged_bytes = GetMaxCapacity(size_bytes);
  if (!CanAllocate(size_bytes)) {
    return MakeError(StatusCode::kOverloaded,
                     "the read needs {} bytes of scratch memory, but its limit leaves {}",
                     charged_bytes, GetFreeBytes());
  }
  ASSIGN_OR_RETURN(Buffer buffer, AllocatePooledBuffer(size_bytes));
  *free_bytes_ -= charged_bytes;
  auto release = [free_bytes = free_bytes_, charged_bytes,
                  memory = std::move(buffer.owner)](void*) mutable {
    memory.reset();
    *free_bytes += charged_bytes;
  };
  return Buffer{buffer.bytes, {buffer.bytes.data(), std::move(release)}, buffer.capacity_bytes};
}

}  // namespace stripecache
