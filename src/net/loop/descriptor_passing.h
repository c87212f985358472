// Messages with file descriptors on a Unix socket (SCM_RIGHTS).
//
// Both functions bypass the sanitizers' wrappers, which assume one descriptor table in a process.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "common/bytes.h"

namespace stripecache {

inline constexpr size_t kMaxPassedDescriptorCount = 64;

// `body` must not be empty. On failure, returns false with errno.
bool SendDescriptors(int socket, ByteSpan body, std::span<const int> descriptors);

// Returns the size of the body, or 0 after a failure. The caller owns the `descriptors`, which are
// only the first ones of the message if its table is full.
size_t ReceiveDescriptors(int socket, MutableByteSpan body, std::vector<int>& descriptors);

}  // namespace stripecache
