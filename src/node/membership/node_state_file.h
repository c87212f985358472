// A NodeStateStore in a synced file.
#pragma once

#include <filesystem>
#include <memory>

#include "net/loop/event_loop.h"
#include "node/membership/node_state_store.h"

namespace stripecache {

// Writes on another thread, and runs the callbacks on `loop`. After a failed write it removes the
// file, which is safe. Fails with kInvalidArgument if `path` is unreadable or another kind of file.
Result<std::unique_ptr<NodeStateStore>> OpenNodeStateFile(EventLoop& loop,
                                                          const std::filesystem::path& path);

}  // namespace stripecache
