// Keeps a node's private memory alive after its process has ended or called exec.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>

#include "common/file_descriptor.h"
#include "net/address.h"
#include "node/reload/predecessor.h"
#include "node/store/inventory_writer.h"

namespace stripecache {

// The keeper is a child process that shares the node's address space (CLONE_VM), so it uses no
// memory of its own. It sleeps until the node is gone, serves the memory to one successor of the
// same user over an abstract Unix socket, and exits. journal/reload.md compares the alternatives.
class MemoryKeeper {
 public:
  // `write_inventory` runs in the keeper, on data that may be in mid-update. It must neither
  // allocate nor lock. Without a successor, the keeper exits `retention` after the node.
  MemoryKeeper(const Address& listen_address, Duration retention,
               std::function<void(const InventoryWriter&)> write_inventory);
  MemoryKeeper(const MemoryKeeper&) = delete;
  MemoryKeeper& operator=(const MemoryKeeper&) = delete;
  // Kills the keeper, so that an orderly exit frees the memory.
  ~MemoryKeeper();

  // Starts the keeper unless it is running. Call it on the main thread.
  Status StartProcess();
  // Returns the previous value.
  Duration ExchangeRetention(Duration retention) { return retention_.exchange(retention); }
  pid_t GetPid() const { return pid_; }

 private:
  static int RunKeeper(void* keeper);
  static int RunKeeperThread(void* keeper);
  void ServeSuccessor() const;

  const Address listen_address_;
  std::atomic<Duration> retention_;
  const std::function<void(const InventoryWriter&)> write_inventory_;
  const std::unique_ptr<std::byte[]> stack_;  // NOLINT(*-avoid-c-arrays)
  std::byte* const thread_stack_;             // The top of the lower half of `stack_`.
  pid_t pid_ = 0;
  FileDescriptor exit_pipe_writer_;  // Closes when the node ends or calls exec.
  // These two are open only in the keeper.
  int exit_pipe_reader_ = -1;
  int listener_ = -1;
};

// Connects to the keeper of the node that listened on `listen_address`, which must have ended.
// Returns no memory if there is none. The keeper exits when the memory is destroyed.
Predecessor ConnectToPredecessor(const Address& listen_address);

}  // namespace stripecache
