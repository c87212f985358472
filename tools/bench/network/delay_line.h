// Connects two TUN devices through a process that delays and drops packets, which works on kernels
// without netem. journal/network-model.md has its accuracy and cost.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "bench/mapped_buffer.h"
#include "bench/network/link.h"
#include "common/file_descriptor.h"

namespace stripecache {

// The queues of a device. The kernel assigns each connection to one, which keeps its packets in
// order.
using TunDevice = std::vector<FileDescriptor>;

// Creates the device `name` in the calling thread's namespace, as one end of `link`.
Result<TunDevice> CreateTunDevice(const std::string& name, const LinkOptions& link);

class DelayLine {
 public:
  DelayLine() = default;
  // Kills the process, which also ends with its parent.
  ~DelayLine();

  // Forwards packets in both directions, at first without delay or loss. The caller must have no
  // other thread.
  Status StartProcess(const TunDevice& first_device, const TunDevice& second_device,
                      const LinkOptions& link);
  void EnableDelayAndLoss();

 private:
  const MappedBuffer is_enabled_memory_{sizeof(bool), MappedBuffer::kShared};
  pid_t pid_ = -1;
};

}  // namespace stripecache
