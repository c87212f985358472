#include "node/reload/keeper_server.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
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

std::array<char, 16> FormatDescriptor(const FileDescriptor& descriptor) {
  std::array<char, 16> text{};
  fmt::format_to(text.data(), "{}", descriptor.Get());
  return text;
}

// Work that allocates needs a new process. /proc has the crashed program even if its file has been
// replaced. The result is negative after a failure.
pid_t SpawnOwnProgram(const char* command, const char* first_argument,
                      const char* second_argument) {
  // fork would copy the page tables of all chunks, and posix_spawn may take a lock.
  const pid_t pid = vfork();  // NOLINT(*vfork,*unsafe-functions)
  if (pid == 0) {
    execl("/proc/self/exe", kKeeperProcessName, command, first_argument, second_argument, nullptr);
    _exit(1);
  }
  return pid;
}

// The result is invalid after a failure.
FileDescriptor ConvertCrashSection(const FileDescriptor& section) {
  FileDescriptor converted(memfd_create("keeper-section", 0));
  const pid_t pid = SpawnOwnProgram(kConversionCommand, FormatDescriptor(section).data(),
                                    FormatDescriptor(converted).data());
  int wait_status = 0;
  if (pid < 0 || TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) != pid || wait_status != 0)
    return {};
  return converted;
}

class KeeperServer {
 public:
  // Stores the inventory at once, because it reads rows whose regions a successor may free.
  explicit KeeperServer(const KeptState& state) : state_(state), pool_(*state.pool) {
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
    return !HasInventory();
  }

  bool HasInventory() const { return inventory_.IsValid(); }
  void SendInventory(int socket) const { SendSection(socket, inventory_); }

  void SendAllSections(int socket) const {
    SendInventory(socket);
    const FileDescriptor converted = IsPeerUnnamed(socket) ? ConvertCrashState() : FileDescriptor();
    SendSection(socket, converted.IsValid() ? converted : snapshot_);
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
  // Release 0.3.0 votes at once with any snapshot, so this makes the checks of a later successor.
  // The result is invalid if one fails, as it does once a successor has freed a region with rows.
  FileDescriptor ConvertCrashState() const {
    const Node* node = state_.node;
    if (!snapshot_.IsValid() || state_.snapshot != nullptr || !node->HasCrashState() ||
        !node->HasIntactRecords()) {
      return {};
    }
    FileDescriptor converted = ConvertCrashSection(snapshot_);
    if (std::chrono::steady_clock::now() > state_.resumption_deadline.load()) return {};
    return converted;
  }

  const KeptState& state_;
  MemoryPool& pool_;
  FileDescriptor inventory_;
  FileDescriptor snapshot_;
};

}  // namespace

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

FileDescriptor AcceptSuccessor(const KeeperServerOptions& options, FileDescriptor base_listener) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (TimePoint exit_time = start_time;;) {
    const TimePoint now = std::chrono::steady_clock::now();
    const bool is_node_running = getppid() == options.node_pid;
    if (is_node_running && now - start_time < kSuccessorStartupTimeout) exit_time = now;
    if (!is_node_running) std::signal(SIGTERM, SIG_DFL);
    // A successor may have been waiting while the keeper was stopped.
    const bool has_expired = now - exit_time > options.retention;
    std::array events = {pollfd{.fd = options.listener, .events = POLLIN},
                         pollfd{.fd = base_listener.Get(), .events = POLLIN}};
    if (poll(events.data(), events.size(), has_expired ? 0 : kPollIntervalMs) <= 0) {
      if (has_expired) return {};
      continue;
    }
    const bool is_base = events[0].revents == 0;
    FileDescriptor socket(accept(events[is_base ? 1 : 0].fd, nullptr, nullptr));
    // A later release tries the base name through a proxy, and then the name that has the records.
    if (!IsPeerSameUser(socket.Get()) || (is_base && MayPeerBeProxy(socket.Get()))) continue;
    std::signal(SIGTERM, SIG_IGN);
    if (!is_base) return socket;
    base_listener = {};  // The successor's own keeper needs the base name.
    SpawnOwnProgram(kMultiplexerCommand, FormatDescriptor(socket).data(), options.base_name);
    exit_time = std::chrono::steady_clock::now();
  }
}

[[gnu::noinline]] void ServeSuccessors(const KeptState& state, const KeeperServerOptions& options) {
  if (state.pool == nullptr) return;
  ConfigureKeeperProcess();
  const bool is_single = options.has_single_successor;
  const auto create_base_listener = [&](bool has_inventory) {
    return has_inventory && !is_single && state.has_level_of_release_0_2
               ? CreateKeeperListener(options.base_name)
               : FileDescriptor();
  };
  // Release 0.2 connects only once, so this must not wait for the inventory.
  FileDescriptor base_listener = create_base_listener(state.node != nullptr);
  for (KeeperServer server(state); !server.IsEmpty();) {
    const FileDescriptor socket = AcceptSuccessor(options, std::move(base_listener));
    if (!socket.IsValid()) return;
    if (is_single) {
      close(options.listener);  // The successor's own keeper needs the base name.
      server.SendInventory(socket.Get());
    } else {
      server.SendAllSections(socket.Get());
    }
    if (!server.HandleRequests(socket.Get()) || is_single) return;
    base_listener = create_base_listener(server.HasInventory());
  }
}

}  // namespace stripecache
