// Reuses the codec contexts and buffers of finished tasks.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <memory>

namespace stripecache {

// Keeps at most kCapacity idle workspaces for the life of the process. Any number may be in use.
//
// Thread-safe. It has no lock that a fork could copy while it is held, and no destructor that could
// run while other threads use it.
template <typename Workspace, size_t kCapacity>
class WorkspacePool {
 public:
  // Returns a workspace to the pool, or frees it if the pool is full.
  struct Releaser {
    void operator()(Workspace* workspace) const {
      const size_t first_index = GetFirstIndex();
      for (size_t step = 0; step < kCapacity; ++step) {
        Workspace* expected = nullptr;
        if (slots_[(first_index + step) % kCapacity].compare_exchange_strong(expected, workspace))
          return;
      }
      delete workspace;
    }
  };
  using Handle = std::unique_ptr<Workspace, Releaser>;

  // Returns an idle workspace as its last user left it, or else a default-initialized one.
  static Handle AcquireWorkspace() {
    const size_t first_index = GetFirstIndex();
    for (size_t step = 0; step < kCapacity; ++step) {
      if (Workspace* workspace = slots_[(first_index + step) % kCapacity].exchange(nullptr))
        return Handle(workspace);
    }
    return Handle(new Workspace);
  }

 private:
  // A core first tries the slot that it filled last, whose workspace is still in its cache.
  static size_t GetFirstIndex() { return static_cast<unsigned>(sched_getcpu()); }

  static inline constinit std::array<std::atomic<Workspace*>, kCapacity> slots_{};
};

}  // namespace stripecache
