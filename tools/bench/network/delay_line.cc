#include "bench/network/delay_line.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <random>
#include <thread>

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

// An offloaded packet of 64 KiB with its virtio header.
constexpr size_t kMaxPacketBytes = 68 * kKiB;
// At this limit, further packets wait in the device's queue, which drops them when it is full.
constexpr size_t kMaxDelayedPacketCount = 32'768;

// One thread forwards about 5 Gbit/s, since it copies twice and runs the receiver's TCP.
constexpr uint64_t kBitsPerSecondPerQueue = 2'500'000'000;
constexpr uint64_t kMaxQueueCount = 8;

struct DelayedPacket {
  TimePoint delivery_time;
  MutableByteSpan bytes;
};

std::atomic_ref<bool> GetFlag(const MappedBuffer& memory) {
  return std::atomic_ref(*reinterpret_cast<bool*>(memory.GetBytes().data()));
}

[[noreturn]] void ForwardPackets(int source, int destination, const LinkOptions& link,
                                 const std::atomic_ref<bool>& is_enabled) {
  const MappedBuffer memory(kMaxDelayedPacketCount * kMaxPacketBytes, MappedBuffer::kPrivate);
  std::vector<std::byte*> free_buffers;
  for (size_t i = kMaxDelayedPacketCount; i-- > 0;) {
    free_buffers.push_back(&memory.GetBytes()[i * kMaxPacketBytes]);
  }
  std::deque<DelayedPacket> packets;
  std::mt19937_64 random(std::random_device{}());
  std::bernoulli_distribution is_lost(link.loss_fraction);
  while (true) {
    const ssize_t size =
        free_buffers.empty() ? 0 : read(source, free_buffers.back(), kMaxPacketBytes);
    const TimePoint now = Clock::now();
    if (size > 0 && !(is_enabled && is_lost(random))) {
      packets.push_back({is_enabled ? now + link.round_trip / 2 : now,
                         {free_buffers.back(), static_cast<size_t>(size)}});
      free_buffers.pop_back();
    }
    const Duration remaining = packets.empty() ? 1s : packets.front().delivery_time - now;
    if (remaining <= 0s) {
      const MutableByteSpan bytes = packets.front().bytes;
      // This fails only while the device is down, and the packet is then lost.
      std::ignore = write(destination, bytes.data(), bytes.size());
      free_buffers.push_back(bytes.data());
      packets.pop_front();
    } else if (size <= 0) {
      pollfd event{free_buffers.empty() ? -1 : source, POLLIN};
      const timespec timeout{.tv_sec = remaining / 1s, .tv_nsec = (remaining % 1s).count()};
      ppoll(&event, 1, &timeout, nullptr);
    }
  }
}

}  // namespace

Result<TunDevice> CreateTunDevice(const std::string& name, const LinkOptions& link) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  // A lossy link has no segmentation offload, so that each frame is lost independently.
  const unsigned offloads = link.loss_fraction > 0 ? TUN_F_CSUM : TUN_F_CSUM | TUN_F_TSO4;
  TunDevice device(
      std::clamp<uint64_t>(link.bits_per_second / kBitsPerSecondPerQueue, 1, kMaxQueueCount));
  for (FileDescriptor& queue : device) {
    queue = FileDescriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    if (!queue.IsValid() || ioctl(queue.Get(), TUNSETIFF, &request) != 0 ||
        ioctl(queue.Get(), TUNSETOFFLOAD, offloads) != 0) {
      return MakeSystemError("cannot create a device with /dev/net/tun");
    }
  }
  return device;
}

DelayLine::~DelayLine() {
  if (pid_ < 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Status DelayLine::StartProcess(const TunDevice& first_device, const TunDevice& second_device,
                               const LinkOptions& link) {
  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ != 0) return pid_ > 0 ? Status() : MakeSystemError("cannot start a delay line");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(EXIT_FAILURE);
  // Scheduling delays of this process would count as latency of the link.
  setsid();
  setpriority(PRIO_PROCESS, 0, -20);
  prctl(PR_SET_TIMERSLACK, 1);
  const std::atomic_ref<bool> is_enabled = GetFlag(is_enabled_memory_);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < first_device.size(); ++index) {
    const int first_queue = first_device[index].Get();
    const int second_queue = second_device[index].Get();
    threads.emplace_back(ForwardPackets, first_queue, second_queue, link, is_enabled);
    threads.emplace_back(ForwardPackets, second_queue, first_queue, link, is_enabled);
  }
  while (true) pause();
}

void DelayLine::EnableDelayAndLoss() { GetFlag(is_enabled_memory_) = true; }

}  // namespace stripecache
