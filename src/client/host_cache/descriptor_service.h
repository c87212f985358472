// Passes a descriptor to other processes of the same user, over an abstract Unix socket.
#pragma once

#include <string>

#include "common/file_descriptor.h"
#include "common/status.h"

namespace stripecache {

// Starts a thread that sends a duplicate of `descriptor` to each caller of RequestDescriptor, for
// the rest of the process's life. A forked child inherits neither.
Status StartDescriptorService(const std::string& name, int descriptor);

// The result is invalid unless a process of this user answers within 100 ms.
FileDescriptor RequestDescriptor(const std::string& name);

}  // namespace stripecache
