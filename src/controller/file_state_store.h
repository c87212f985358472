// The state store of a single controller: one file, replaced atomically and synced.
#pragma once

#include <filesystem>
#include <memory>

#include "controller/state_store.h"
#include "net/loop/event_loop.h"

namespace stripecache {

// A missing file is an empty store. Fails if it cannot be created, or if the file is
// unreadable, corrupt or from a later release. `loop` must outlive the store.
Result<std::unique_ptr<StateStore>> OpenFileStateStore(EventLoop& loop,
                                                       const std::filesystem::path& path);

}  // namespace stripecache
