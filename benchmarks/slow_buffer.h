// Memory whose first write is slow, like a file mapping or pages that a hypervisor must supply.
#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "bench/mapped_buffer.h"
#include "common/file_descriptor.h"
#include "common/time.h"

namespace stripecache {

// Requires root, because the kernel takes the page faults of a socket read.
class SlowBuffer {
 public:
  // `size_bytes` is a multiple of 1 MiB.
  SlowBuffer(size_t size_bytes, Duration delay_per_mib)
      : memory_(size_bytes, MappedBuffer::kPrivate),
        address_(reinterpret_cast<uintptr_t>(memory_.GetBytes().data())),
        descriptor_(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK))) {
    uffdio_api api{.api = UFFD_API};
    uffdio_register registration{{address_, size_bytes}, UFFDIO_REGISTER_MODE_MISSING};
    CHECK(descriptor_.IsValid() && ioctl(descriptor_.Get(), UFFDIO_API, &api) == 0 &&
              ioctl(descriptor_.Get(), UFFDIO_REGISTER, &registration) == 0,
          "{}", MakeSystemError("cannot use userfaultfd").GetMessage());
    handler_ = std::jthread([this, delay_per_mib](const std::stop_token& stop) {
      while (!stop.stop_requested()) HandleFault(delay_per_mib);
    });
  }

  // Returns the buffer, with every page absent again.
  MutableByteSpan DiscardPages() const {
    madvise(memory_.GetBytes().data(), memory_.GetBytes().size(), MADV_DONTNEED);
    return memory_.GetBytes();
  }

 private:
  void HandleFault(Duration delay) const {
    pollfd event{descriptor_.Get(), POLLIN};
    poll(&event, 1, /*timeout=*/10);
    uffd_msg message{};
    if (read(descriptor_.Get(), &message, sizeof message) <= 0) return;
    std::this_thread::sleep_for(delay);
    uffdio_copy copy{.dst = address_ + (message.arg.pagefault.address - address_) / kMiB * kMiB,
                     .src = reinterpret_cast<uintptr_t>(zeros_.data()),
                     .len = kMiB};
    CHECK(ioctl(descriptor_.Get(), UFFDIO_COPY, &copy) == 0 || errno == EEXIST);
  }

  const MappedBuffer memory_;
  const uintptr_t address_;
  const FileDescriptor descriptor_;
  const std::vector<std::byte> zeros_ = std::vector<std::byte>(kMiB);
  std::jthread handler_;
};

}  // namespace stripecache
