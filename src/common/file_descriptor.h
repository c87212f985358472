// The move-only owner of a file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace stripecache {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor`, as a failed system call returns, makes an invalid instance.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.Release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    FileDescriptor previous(std::move(other));
    std::swap(descriptor_, previous.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsValid()) close(descriptor_);
  }

  bool IsValid() const { return descriptor_ >= 0; }
  int Get() const { return descriptor_; }
  // Transfers ownership to the caller.
  int Release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

}  // namespace stripecache
