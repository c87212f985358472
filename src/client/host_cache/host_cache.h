// The values that a user's client processes on a host share. docs/host-cache.md has the model.
#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "client/host_cache/entry_store.h"
#include "client/host_cache/read_directory.h"

namespace stripecache {

// Thread-safe.
struct HostCache {
  static constexpr uint64_t kSparePageCount = 32;

  HostCache(std::shared_ptr<HostMemory> host_memory, uint64_t limit_bytes)
      : memory(std::move(host_memory)),
        directory(memory->GetLayout().tables),
        entries(*memory, limit_bytes) {}

  // Returns the memory of idle entries to the system, and under memory pressure that of all.
  void ReleaseMemory(TimePoint now) {
    if (!memory->HasRoom(0)) return entries.RemoveExpiredEntries(now, now, 0);
    const bool is_filling = IsRecent(memory->GetLayout().tables.fill_time, now);
    entries.RemoveExpiredEntries(now, now + 2 * kEntryIdleTimeout,
                                 is_filling ? kSparePageCount : 0);
  }

  // Call after creating an entry that no other get awaits. While that recurs, new pages are
  // allocated ahead of the gets.
  void RecordFill(TimePoint now) {
    if (IsRecent(memory->GetLayout().tables.fill_time.exchange(now), now) && request_spare_pages)
      request_spare_pages();
  }

  const std::shared_ptr<HostMemory> memory;
  ReadDirectory directory;
  EntryStore entries;
  // Makes another thread call EntryStore::CommitSparePages.
  std::function<void()> request_spare_pages;

 private:
  static bool IsRecent(TimePoint time, TimePoint now) { return time <= now && time > now - 2s; }
};

}  // namespace stripecache
