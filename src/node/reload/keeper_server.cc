#include "node/reload/keeper_server.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "common/file_descriptor.h"
#include "node/node.h"
#include "node/reload/crash_state_writer.h"
#include "node/reload/keeper_protocol.h"
#include "node/store/inventory_writer.h"
#include "storage/memory_pool.h"

namespace stripecache {
namespace {

constexpr int kPollIntervalMs = 50;
constexpr unsigned kSectionTimeoutSeconds = 30;

// Combines short writes. Drops all bytes after a failure.
class BufferedWriter {
 public:
  explicit BufferedWriter(int descriptor) : descriptor_(descriptor) {}

  void WriteBytes(ByteSpan bytes) {
    if (size_ + bytes.size() > buffer_.size()) Flush();
    if (bytes.empty() || bytes.size() > buffer_.size()) return WriteUnbuffered(bytes);
    std::memcpy(&buffer_[size_], bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  void Flush() { WriteUnbuffered({buffer_.data(), std::exchange(size_, 0)}); }

 private:
  void WriteUnbuffered(ByteSpan bytes) {
    while (!bytes.empty() && !has_failed_) {
      const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
      has_failed_ = count <= 0;
      if (!has_failed_) bytes = bytes.subspan(count);
    }
  }

  const int descriptor_;
  std::array<std::byte, 64 * kKiB> buffer_{};
  size_t size_ = 0;
  bool has_failed_ = false;
};

FileDescriptor CreateSection(absl::FunctionRef<void(const InventoryWriter&)> write_contents) {
  FileDescriptor file(memfd_create("keeper-section", 0));
  BufferedWriter output(file.Get());
  const auto write_bytes = [&](ByteSpan bytes) { output.WriteBytes(bytes); };
  // A structure that was in mid-update may have a cycle.
  alarm(kSectionTimeoutSeconds);
  write_contents(InventoryWriter(write_bytes));
  alarm(0);
  output.Flush();
  return file;
}

// An invalid `file` is an empty section.
void SendSection(int socket, const FileDescriptor& file) {
  const auto send_size = [&](uint32_t size) {
    return SendBytes(socket, std::as_bytes(std::span(&size, 1)));
  };
  const off_t size = file.IsValid() ? lseek(file.Get(), 0, SEEK_END) : 0;
  if (size > 0 && size <= UINT32_MAX && send_size(size)) {
    for (off_t offset = 0; offset < size;) {
      if (TEMP_FAILURE_RETRY(sendfile(socket, file.Get(), &offset, size - offset)) <= 0) return;
    }
  }
  send_size(0);
}

class KeeperServer {
 public:
  // Stores the inventory at once, because it reads rows whose regions a successor may free.
  explicit KeeperServer(const KeptState& state) : pool_(*state.pool) {
    const Node* node = state.node;
    if (node == nullptr) return;
    inventory_ = CreateSection([&](const auto& writer) { node->WriteInventory(writer); });
    snapshot_ = CreateSection([&](const InventoryWriter& writer) {
      const std::string* snapshot = state.snapshot;
      writer.WriteList(snapshot != nullptr ? std::string_view(*snapshot) : std::string_view());
      writer.WriteValues(state.resumption_deadline.load());
      if (snapshot != nullptr || !node->HasCrashState()) return;
      writer.WriteBytes(AsBytes(state.encoded_options));
      node->WriteCrashState(CrashStateWriter(writer, state.crash_state_buffer));
    });
  }

  bool IsEmpty() const {
    for (const Arena* arena : pool_.GetArenas()) {
      const ArenaLayout layout = arena->GetLayout();
      for (uint64_t index = 0; index < layout.region_count; ++index) {
        if (arena->GetState({index * layout.region_bytes, 0}) == RegionState::kPresent)
          return false;
      }
    }
    return !inventory_.IsValid();
  }

  void SendAllSections(int socket) const {
    SendSection(socket, inventory_);
    SendSection(socket, snapshot_);
    SendSection(socket, CreateSection([&](const auto& writer) { writer.WriteRegions(pool_); }));
  }

  // Returns false after kExitRequest. Handles all that a successor has sent even if it has ended
  // since, so kDiscardStateRequest needs no reply.
  bool HandleRequests(int socket) {
    std::array<KeeperRequest, PreviousMemory::kMaxRangeCount> buffer;
    for (BufferedWriter output(socket);; output.Flush()) {
      const std::span<KeeperRequest> requests = ReceiveRequests(socket, buffer);
      if (requests.empty()) return true;
      for (const KeeperRequest& request : requests) {
        if (request == kExitRequest) return false;
        if (request == kDiscardStateRequest) {
          inventory_ = {};
          snapshot_ = {};
        }
        // NOLINTNEXTLINE(performance-no-int-to-ptr)
        output.WriteBytes({reinterpret_cast<std::byte*>(request.address), request.sent_bytes});
        if (request.freed_bytes > 0) pool_.SurrenderRegion(request.address);
      }
    }
  }

 private:
  MemoryPool& pool_;
  FileDescriptor inventory_;
  FileDescriptor snapshot_;
};

// Prevents a core dump, ignores SIGTERM, and lets SIGALRM end the process.
void ConfigureKeeperProcess() {
  // The inventory of a crashed node can fault, and the node's signal handlers are blocked here.
  prctl(PR_SET_DUMPABLE, 0);
  // Also discards a SIGTERM that was sent to the node's whole process group.
  std::signal(SIGTERM, SIG_IGN);
  std::signal(SIGALRM, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGALRM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

// Returns a connection from a process of the same user. The socket is invalid if the node has not
// run for options.retention. SIGTERM ends the keeper only during this call, once the node has
// exited, because a supervisor may send it to the whole process group of a node that needs the
// memory.
FileDescriptor AcceptSuccessor(const KeeperServerOptions& options) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (TimePoint exit_time = start_time;;) {
    const TimePoint now = std::chrono::steady_clock::now();
    const bool is_node_running = getppid() == options.node_pid;
    if (is_node_running && now - start_time < kSuccessorStartupTimeout) exit_time = now;
    if (!is_node_running) std::signal(SIGTERM, SIG_DFL);
    // A successor may have been waiting while the keeper was stopped.
    const bool has_expired = now - exit_time > options.retention;
    pollfd event{.fd = options.listener, .events = POLLIN};
    if (poll(&event, 1, has_expired ? 0 : kPollIntervalMs) <= 0) {
      if (has_expired) return {};
      continue;
    }
    FileDescriptor socket(accept(options.listener, nullptr, nullptr));
    if (!IsPeerSameUser(socket.Get())) continue;
    std::signal(SIGTERM, SIG_IGN);
    return socket;
  }
}

}  // namespace

[[gnu::noinline]] void ServeSuccessors(const KeptState& state, const KeeperServerOptions& options) {
  if (state.pool == nullptr) return;
  ConfigureKeeperProcess();
  for (KeeperServer server(state); !server.IsEmpty();) {
    const FileDescriptor socket = AcceptSuccessor(options);
    if (!socket.IsValid()) return;
    server.SendAllSections(socket.Get());
    if (!server.HandleRequests(socket.Get())) return;
  }
}

}  // namespace stripecache
