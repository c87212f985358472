#include "common/standard_error.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

namespace stripecache {

bool WriteStandardError(std::string_view text, std::optional<Duration> timeout) {
  while (!text.empty()) {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    const int ready_count = poll(&request, 1, timeout ? static_cast<int>(*timeout / 1ms) : -1);
    if (ready_count == 0) return false;
    // A pipe that is writable takes PIPE_BUF bytes at once.
    const ssize_t size = ready_count < 0 ? -1
                                         : write(STDERR_FILENO, text.data(),
                                                 std::min<size_t>(text.size(), PIPE_BUF));
    if (size < 0 && errno != EINTR && errno != EAGAIN) return false;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return true;
}

}  // namespace stripecache
