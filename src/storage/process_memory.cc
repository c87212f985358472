#include "storage/process_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "common/status.h"

namespace stripecache {

uint64_t ReadResidentBytes() {
  // Stays open, so that reading works when connections have exhausted the descriptor limit.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  const ssize_t size = pread(descriptor, text.data(), text.size(), 0);
  CHECK(size > 0, "{}", MakeSystemError("read /proc/self/statm").GetMessage());
  char* end = text.data() + size;
  uint64_t page_count = 0;
  std::from_chars(std::find(text.data(), end, ' ') + 1, end, page_count);
  return page_count * getpagesize();
}

}  // namespace stripecache
