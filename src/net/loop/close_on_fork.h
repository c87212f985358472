// File descriptors and process-wide objects that a forked child does not inherit.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/file_descriptor.h"

namespace stripecache {

// Returns a number that is higher in a forked child than in its parent.
uint64_t GetForkCount();

// Returns this process's instance of T, which is never destroyed. A forked child gets a new one,
// because the parent's may be locked by a thread that does not exist in the child.
template <typename T>
T& GetProcessInstance() {
  struct Instance {
    T value;
    uint64_t fork_count = GetForkCount();
  };
  static constinit std::atomic<Instance*> current = nullptr;
  Instance* instance = current;
  if (instance == nullptr || instance->fork_count != GetForkCount()) {
    auto replacement = std::make_unique<Instance>();
    if (current.compare_exchange_strong(instance, replacement.get())) {
      instance = replacement.release();
    }
  }
  return instance->value;
}

// fork() closes the descriptor in the child, whatever other threads are doing with the instance.
// The child must neither use nor destroy an instance that it inherits.
class CloseOnForkDescriptor {
 public:
  explicit CloseOnForkDescriptor(FileDescriptor descriptor);
  CloseOnForkDescriptor(const CloseOnForkDescriptor&) = delete;
  CloseOnForkDescriptor& operator=(const CloseOnForkDescriptor&) = delete;
  ~CloseOnForkDescriptor() { Close(); }

  int Get() const { return descriptor_.Get(); }
  void Close();

 private:
  FileDescriptor descriptor_;
};

}  // namespace stripecache
