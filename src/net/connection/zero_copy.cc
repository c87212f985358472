#include "net/connection/zero_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "net/loop/close_on_fork.h"

namespace stripecache {
namespace {

// The default limit of a user is 64 MiB.
constexpr int kPipeBytes = 512 * kKiB;
constexpr size_t kMaxIdlePipeCount = 2;
// Each concurrent send takes three descriptors, which a lower limit must leave to the host program.
constexpr int kMinDescriptorLimit = 128;

std::atomic<bool> is_pipe_signal_ignored = false;

struct Pipe {
  explicit Pipe(std::array<int, 2> ends)
      : read_end(FileDescriptor(ends[0])),
        write_end(FileDescriptor(ends[1])),
        null_device(FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC))) {}

  CloseOnForkDescriptor read_end;
  CloseOnForkDescriptor write_end;
  CloseOnForkDescriptor null_device;  // Takes what the socket does not.
};

// A pipe is empty between sends, so a process needs one for each concurrent send, and not one for
// each connection.
class PipePool {
 public:
  // Returns null if the process has few descriptors or the user is out of pipe buffers.
  std::unique_ptr<Pipe> TakePipe() {
    if (const std::lock_guard lock(mutex_); !pipes_.empty()) {
      std::unique_ptr<Pipe> pipe = std::move(pipes_.back());
      pipes_.pop_back();
      return pipe;
    }
    if (sysconf(_SC_OPEN_MAX) < kMinDescriptorLimit) return nullptr;
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return nullptr;
    auto pipe = std::make_unique<Pipe>(ends);
    if (pipe->null_device.Get() < 0 || fcntl(ends[1], F_SETPIPE_SZ, kPipeBytes) < 0) return nullptr;
    return pipe;
  }

  void ReturnPipe(std::unique_ptr<Pipe> pipe) {
    const std::lock_guard lock(mutex_);
    if (user_count_ > 0 && pipes_.size() < kMaxIdlePipeCount) pipes_.push_back(std::move(pipe));
  }

  void AddUsers(int count) {
    const std::lock_guard lock(mutex_);
    user_count_ += count;
    if (user_count_ == 0) pipes_.clear();
  }

 private:
  std::mutex mutex_;  // Guards the members below.
  int user_count_ = 0;
  std::vector<std::unique_ptr<Pipe>> pipes_;
};

// A sandbox reports these for a system call that it denies or does not implement.
bool IsSpliceDenied(int error) {
  return error == EPERM || error == EACCES || error == ENOSYS || error == EINVAL ||
         error == EOPNOTSUPP;
}

// splice has no MSG_NOSIGNAL, and a library must not change how its host handles SIGPIPE.
ssize_t SpliceWithoutSignal(int pipe, int socket, size_t size, unsigned flags) {
  if (is_pipe_signal_ignored) return splice(pipe, nullptr, socket, nullptr, size, flags);
  sigset_t pipe_signal;
  sigset_t previous_mask;
  sigemptyset(&pipe_signal);
  sigaddset(&pipe_signal, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &pipe_signal, &previous_mask);
  const ssize_t result = splice(pipe, nullptr, socket, nullptr, size, flags);
  const int saved_errno = errno;
  // A splice that fails midway raises the signal too, although it returns a positive count.
  if (result < static_cast<ssize_t>(size)) {
    const timespec no_wait{};
    sigtimedwait(&pipe_signal, nullptr, &no_wait);
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  errno = saved_errno;
  return result;
}

}  // namespace

void IgnorePipeSignal() {
  std::signal(SIGPIPE, SIG_IGN);
  is_pipe_signal_ignored = true;
}

std::shared_ptr<void> RetainPipes() {
  auto& pool = GetProcessInstance<PipePool>();
  pool.AddUsers(1);
  return {&pool, [](PipePool* retained) { retained->AddUsers(-1); }};
}

std::optional<ssize_t> SendByReference(int socket, std::span<const iovec> vectors, bool has_more) {
  size_t size = 0;
  for (const iovec& vector : vectors) size += vector.iov_len;
  auto& pool = GetProcessInstance<PipePool>();
  std::unique_ptr<Pipe> pipe = pool.TakePipe();
  if (pipe == nullptr) return std::nullopt;
  const ssize_t piped_size =
      vmsplice(pipe->write_end.Get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
  if (piped_size <= 0) return std::nullopt;
  const ssize_t result = SpliceWithoutSignal(
      pipe->read_end.Get(), socket, piped_size,
      SPLICE_F_NONBLOCK | (has_more || std::cmp_less(piped_size, size) ? SPLICE_F_MORE : 0));
  const int saved_errno = errno;
  const ssize_t unsent_size = piped_size - std::max<ssize_t>(result, 0);
  if (unsent_size == 0 || splice(pipe->read_end.Get(), nullptr, pipe->null_device.Get(), nullptr,
                                 unsent_size, SPLICE_F_NONBLOCK) == unsent_size) {
    pool.ReturnPipe(std::move(pipe));
  }
  if (result < 0 && IsSpliceDenied(saved_errno)) return std::nullopt;
  errno = saved_errno;
  return result;
}

}  // namespace stripecache
