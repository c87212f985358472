#include "storage/process_memory.h"

#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include "common/status.h"

namespace stripecache {
namespace {

uint64_t ReadStatmBytes(int field_index) {
  // Stays open, so that reading works when connections have exhausted the descriptor limit.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  const ssize_t size = pread(descriptor, text.data(), text.size(), 0);
  CHECK(size > 0, "{}", MakeSystemError("read /proc/self/statm").GetMessage());
  char* end = text.data() + size;
  uint64_t page_count = 0;
  char* field = text.data();
  for (; field_index > 0; --field_index) field = std::find(field, end, ' ') + 1;
  std::from_chars(field, end, page_count);
  return page_count * getpagesize();
}

}  // namespace

uint64_t ReadResidentBytes() { return ReadStatmBytes(1); }

uint64_t ReadFileResidentBytes() { return ReadStatmBytes(2); }

void ReleaseCodePages() {
  const auto release_object = [](dl_phdr_info* object, size_t, void*) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) == 0) {
        const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
        const uintptr_t page_offset = start % getpagesize();
        madvise(reinterpret_cast<void*>(start - page_offset), page_offset + segment.p_filesz,
                MADV_DONTNEED);
      }
    }
    return 0;
  };
  dl_iterate_phdr(release_object, nullptr);
}

}  // namespace stripecache
