#include "net/connection/staging_buffer.h"

#include <array>
#include <cstring>
#include <memory>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace stripecache {
namespace {

thread_local std::shared_ptr<void> thread_buffer;

}  // namespace

void SwapStagingBuffer(std::shared_ptr<void>& buffer) { buffer.swap(thread_buffer); }

MutableByteSpan GetStagingBuffer() {
  // On AMD family 25, the kernel's copy is much slower into a buffer that starts 16 bytes into a
  // page, as a large block from malloc does.
  struct alignas(4 * kKiB) AlignedBuffer {
    std::array<std::byte, 256 * kKiB> bytes;
  };
  if (!thread_buffer) thread_buffer = std::make_unique<AlignedBuffer>();
  return static_cast<AlignedBuffer*>(thread_buffer.get())->bytes;
}

#ifdef __SSE2__

bool ShouldStagePayload(uint64_t size_bytes) { return size_bytes >= 512 * kKiB; }

void CopyNonTemporal(ByteSpan source, std::byte* destination) {
  constexpr size_t kLineBytes = 64;
  const size_t start =
      std::min(source.size(), -reinterpret_cast<uintptr_t>(destination) % kLineBytes);
  const size_t end = source.size() - (source.size() - start) % kLineBytes;
  std::memcpy(destination, source.data(), start);
  for (size_t offset = start; offset < end; offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
  }
  std::memcpy(destination + end, source.data() + end, source.size() - end);
  _mm_sfence();
}

#else

bool ShouldStagePayload(uint64_t /*size_bytes*/) { return false; }

void CopyNonTemporal(ByteSpan source, std::byte* destination) {
  std::memcpy(destination, source.data(), source.size());
}

#endif

}  // namespace stripecache
