#include "common/page_residency.h"

#include <sys/mman.h>
#include <unistd.h>

namespace stripecache {

bool HasAbsentPages(MutableByteSpan bytes) {
  // The faults of a smaller buffer take less time than a handoff to a worker.
  constexpr size_t kMinPopulatedBytes = 512 * kKiB;
  constexpr size_t kSampleCount = 4;
  const size_t page_bytes = getpagesize();
  for (size_t index = kSampleCount; bytes.size() >= kMinPopulatedBytes && index > 0; --index) {
    // An allocator often writes the first and the last page.
    std::byte* address = &bytes[bytes.size() / kSampleCount * index - page_bytes - 1];
    address -= reinterpret_cast<uintptr_t>(address) % page_bytes;
    unsigned char state = 0;
    if (mincore(address, 1, &state) == 0 && (state & 1) == 0) return true;
  }
  return false;
}

void WriteToEachPage(MutableByteSpan bytes) {
  const size_t page_bytes = getpagesize();
  for (size_t offset = 0; offset < bytes.size(); offset += page_bytes) bytes[offset] = std::byte{0};
  if (!bytes.empty()) bytes.back() = std::byte{0};
}

}  // namespace stripecache
