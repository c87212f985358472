// Keeps sockets open outside the descriptor table of the host program.
//
// RLIMIT_NOFILE applies to each table, and a thread can have its own. Each such thread holds
// duplicates, and hands them out on a Unix socket. See journal/connection-limit.md.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/file_descriptor.h"
#include "common/time.h"

namespace stripecache {

// Thread-safe. A forked child inherits none of the sockets, and must not use its parent's instance.
class DescriptorStore {
 public:
  struct Slot {
    uint16_t table_index = 0;
    uint16_t index = 0;
  };

  DescriptorStore();
  // The threads then close their duplicates and end.
  ~DescriptorStore();

  // Keeps a duplicate of `descriptor` until Remove. Returns nothing if the store is full, or lacks
  // a thread or a descriptor of its own.
  std::optional<Slot> Add(int descriptor);
  // Returns a new duplicate for each of `slots`, which is invalid if either table had no room for
  // it. Waits for one round trip to the threads, however many slots there are up to 64.
  std::vector<FileDescriptor> Duplicate(std::span<const Slot> slots);
  void Remove(Slot slot);

 private:
  struct Table;

  bool AddTable();

  std::mutex mutex_;  // Guards the members below, and each use of a table's channel.
  std::vector<std::unique_ptr<Table>> tables_;
  TimePoint retry_time_;  // Of AddTable.
};

}  // namespace stripecache
