// Sends memory to a socket by reference, with vmsplice and splice.
#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "common/bytes.h"

namespace stripecache {

// Below this size, a copy costs less than the two additional system calls.
inline constexpr size_t kMinZeroCopyBytes = 64 * kKiB;

// Like a non-blocking writev: returns the count of bytes that the socket took, or -1 with errno.
// The kernel reads the pages until the peer has consumed the bytes, which on loopback is later than
// the TCP acknowledgement. Returns nothing, and sends nothing, if no pipe is available, a
// sandbox denies the calls, or the memory cannot be passed by reference. Thread-safe, and raises no
// SIGPIPE.
std::optional<ssize_t> SendByReference(int socket, std::span<const iovec> vectors, bool has_more);

// Ignores SIGPIPE in this process, which saves two system calls in each SendByReference. Only for
// programs that never change its handling afterwards.
void IgnorePipeSignal();

// Even an empty pipe counts toward its user's limit, so SendByReference keeps its pipes for reuse
// only while a copy of the result exists.
std::shared_ptr<void> RetainPipes();

}  // namespace stripecache
