#include "node/reload/memory_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

// glibc's clone under its other name, because ThreadSanitizer intercepts `clone` as a fork.
extern "C" int CloneProcess(int (*run)(void*), void* stack, int flags, void* argument,
                            ...) __asm__("__clone");

namespace stripecache {
namespace {

constexpr size_t kStackBytes = 512 * kKiB;
constexpr size_t kInventoryBlockBytes = 64 * kKiB;
// A keeper that is silent for this long has failed.
constexpr timeval kTransferTimeout{.tv_sec = 30};

// The keeper first sends the inventory as blocks with a 32-bit size, the last of which is empty.
// The successor then sends these.
struct PageRequest {
  uint64_t address = 0;
  uint64_t freed_bytes = 0;
  uint64_t sent_bytes = 0;
};

// Passes the abstract name for `listen_address` to bind or connect.
bool AttachSocket(decltype(&connect) attach, int socket, const Address& listen_address) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const std::string text = "stripecache-memory-" + FormatAddress(listen_address);
  const size_t size = text.copy(&name.sun_path[1], sizeof name.sun_path - 1);
  return attach(socket, reinterpret_cast<const sockaddr*>(&name),
                offsetof(sockaddr_un, sun_path) + 1 + size) == 0;
}

bool IsPeerSameUser(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

bool SendBytes(int socket, const void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        send(socket, static_cast<const char*>(data) + offset, size - offset, MSG_NOSIGNAL));
    if (count <= 0) return false;
    offset += count;
  }
  return true;
}

bool ReceiveBytes(int socket, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        recv(socket, static_cast<char*>(data) + offset, size - offset, MSG_WAITALL));
    if (count <= 0) return false;
    offset += count;
  }
  return true;
}

int AcceptSuccessor(int listener, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const auto remaining_ms = (deadline - std::chrono::steady_clock::now()) / 1ms;
    pollfd event{.fd = listener, .events = POLLIN};
    if (remaining_ms <= 0 ||
        poll(&event, 1, static_cast<int>(std::min<int64_t>(remaining_ms, INT32_MAX))) != 1) {
      return -1;
    }
    const int socket = accept(listener, nullptr, nullptr);
    if (IsPeerSameUser(socket)) return socket;
    close(socket);
  }
}

void SendInventory(int socket, const std::function<void(const InventoryWriter&)>& write_inventory) {
  std::array<std::byte, kInventoryBlockBytes> block;
  uint32_t size = 0;
  const auto send_block = [&] {
    if (!SendBytes(socket, &size, sizeof size) || !SendBytes(socket, block.data(), size)) {
      syscall(SYS_exit_group, 1);
    }
    size = 0;
  };
  const auto write_bytes = [&](ByteSpan bytes) {
    for (const std::byte byte : bytes) {
      if (size == block.size()) send_block();
      block[size++] = byte;
    }
  };
  // A structure that was in mid-update may have a cycle.
  alarm(kTransferTimeout.tv_sec);
  write_inventory(InventoryWriter(write_bytes));
  alarm(0);
  send_block();
  send_block();
}

class KeeperConnection final : public PreviousMemory {
 public:
  explicit KeeperConnection(FileDescriptor socket) : socket_(std::move(socket)) {}

  void MoveBytes(uint64_t address, MutableByteSpan destination) override {
    SendRequest({address, destination.size(), destination.size()});
    // One call for all pages is cheaper than their faults, and overlaps with the keeper's work.
    madvise(destination.data(), destination.size(), MADV_POPULATE_WRITE);
    has_failed_ =
        has_failed_ || !ReceiveBytes(socket_.Get(), destination.data(), destination.size());
  }
  void DiscardBytes(uint64_t address, uint64_t size_bytes) override {
    SendRequest({address, size_bytes});
  }
  bool HasFailed() const override { return has_failed_; }

 private:
  void SendRequest(const PageRequest& request) {
    has_failed_ = has_failed_ || !SendBytes(socket_.Get(), &request, sizeof request);
  }

  const FileDescriptor socket_;
  bool has_failed_ = false;
};

}  // namespace

MemoryKeeper::MemoryKeeper(const Address& listen_address, Duration retention,
                           std::function<void(const InventoryWriter&)> write_inventory)
    : listen_address_(listen_address),
      retention_(retention),
      write_inventory_(std::move(write_inventory)),
      stack_(new std::byte[kStackBytes]),
      thread_stack_(stack_.get() + kStackBytes / 2) {}

MemoryKeeper::~MemoryKeeper() {
  if (pid_ <= 0) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

Status MemoryKeeper::StartProcess() {
  if (pid_ > 0 && waitpid(pid_, nullptr, WNOHANG) == 0) return {};
  pid_ = 0;
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  std::array<int, 2> pipe_ends{};
  if (!AttachSocket(bind, listener.Get(), listen_address_) || listen(listener.Get(), 1) != 0 ||
      pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return MakeSystemError("cannot create the socket of the memory keeper");
  }
  const FileDescriptor reader(pipe_ends[0]);
  exit_pipe_writer_ = FileDescriptor(pipe_ends[1]);
  exit_pipe_reader_ = reader.Get();
  listener_ = listener.Get();

  // The keeper must never run the node's signal handlers.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  pid_ = CloneProcess(RunKeeper, stack_.get() + kStackBytes, CLONE_VM | SIGCHLD, this);
  Status status = pid_ > 0 ? Status() : MakeSystemError("cannot start the memory keeper");
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return status;
}

// The keeper shares the thread-local storage of the node's main thread, so it makes only raw system
// calls while that thread exists.
[[gnu::no_sanitize("address", "thread", "undefined")]] int MemoryKeeper::RunKeeper(void* keeper) {
  const auto* self = static_cast<const MemoryKeeper*>(keeper);
  const int reader = self->exit_pipe_reader_;
  const int lower = reader < self->listener_ ? reader : self->listener_;
  const int upper = reader + self->listener_ - lower;
  syscall(SYS_prctl, PR_SET_NAME, "memory-keeper");
  if (lower > 0) syscall(SYS_close_range, 0, lower - 1, 0);
  if (lower + 1 < upper) syscall(SYS_close_range, lower + 1, upper - 1, 0);
  if (syscall(SYS_close_range, upper + 1, ~0U, 0) != 0) return 1;
  // A process whose first thread has exited shows neither a command line nor a size, so `pgrep` and
  // memory monitors do not count the node twice.
  CloneProcess(RunKeeperThread, self->thread_stack_,
               CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, keeper);
  return 0;
}

[[gnu::no_sanitize("address", "thread", "undefined")]] int MemoryKeeper::RunKeeperThread(
    void* keeper) {
  const auto* self = static_cast<const MemoryKeeper*>(keeper);
  if (char byte = 0; syscall(SYS_read, self->exit_pipe_reader_, &byte, 1) == 0)
    self->ServeSuccessor();
  return 0;
}

[[gnu::noinline]] void MemoryKeeper::ServeSuccessor() const {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGALRM}) {
    std::signal(signal_number, SIG_DFL);
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

  const int socket = AcceptSuccessor(listener_, retention_);
  close(listener_);  // The successor's own keeper needs the name.
  if (socket < 0) return;
  SendInventory(socket, write_inventory_);
  for (PageRequest request; ReceiveBytes(socket, &request, sizeof request);) {
    void* pages = reinterpret_cast<void*>(request.address);  // NOLINT(performance-no-int-to-ptr)
    if (!SendBytes(socket, pages, request.sent_bytes)) return;
    madvise(pages, request.freed_bytes, MADV_DONTNEED);
  }
}

Predecessor ConnectToPredecessor(const Address& listen_address) {
  FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(connection.Get(), SOL_SOCKET, option, &kTransferTimeout, sizeof kTransferTimeout);
  }
  if (!AttachSocket(connect, connection.Get(), listen_address) ||
      !IsPeerSameUser(connection.Get())) {
    return {};
  }
  std::string inventory;
  for (uint32_t size = 0; ReceiveBytes(connection.Get(), &size, sizeof size);) {
    if (size == 0) {
      return {std::make_shared<KeeperConnection>(std::move(connection)), std::move(inventory)};
    }
    if (inventory.size() + size > 4 * kGiB) break;
    inventory.resize(inventory.size() + size);
    if (!ReceiveBytes(connection.Get(), &inventory[inventory.size() - size], size)) break;
  }
  return {};
}

}  // namespace stripecache
