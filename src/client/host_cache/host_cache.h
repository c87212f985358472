// The values that a user's client processes on a host share. docs/host-cache.md has the model.
#pragma once

#include <memory>
#include <utility>

#include "client/host_cache/entry_store.h"
#include "client/host_cache/read_directory.h"

namespace stripecache {

// Thread-safe.
struct HostCache {
  HostCache(std::shared_ptr<HostMemory> host_memory, uint64_t limit_bytes)
      : memory(std::move(host_memory)),
        directory(memory->GetLayout().tables),
        entries(*memory, limit_bytes) {}

  // Returns the memory of idle entries to the system, and under memory pressure that of all.
  void ReleaseMemory(TimePoint now) {
    entries.RemoveExpiredEntries(now, memory->HasRoom(0) ? now + 2 * kEntryIdleTimeout : now);
  }

  const std::shared_ptr<HostMemory> memory;
  ReadDirectory directory;
  EntryStore entries;
};

}  // namespace stripecache
