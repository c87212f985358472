// File descriptors that a forked child does not inherit.
#pragma once

#include <cstdint>

#include "common/file_descriptor.h"

namespace stripecache {

// Returns a number that is higher in a forked child than in its parent.
uint64_t GetForkCount();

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
