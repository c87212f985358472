// Connects this process to its host's cache, as its environment variables specify.
#pragma once

#include <functional>

#include "common/status.h"

namespace stripecache {

struct HostCache;

inline constexpr const char* kHostCacheSizeVariable = "STRIPECACHE_HOST_CACHE_SIZE";

// Returns the value for ClientState::get_host_cache. The first call of such a function in a process
// attaches the cache and starts a thread that returns idle memory; it returns null if either fails.
// Fails with kInvalidArgument if STRIPECACHE_HOST_CACHE_SIZE is not a size.
Result<std::function<HostCache*()>> CreateHostCacheGetter();

}  // namespace stripecache
