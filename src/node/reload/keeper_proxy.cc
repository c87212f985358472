#include "node/reload/keeper_proxy.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "node/reload/keeper_protocol.h"
#include "node/reload/keeper_server.h"
#include "node/reload/memory_handover.h"

namespace stripecache {
namespace {

class KeeperProxy {
 public:
  KeeperProxy(int keeper_socket, std::string inventory, const std::string& snapshot)
      : keeper_socket_(keeper_socket),
        layout_(MemoryHandover::ReadLayout(inventory)),
        inventory_(std::move(inventory)),
        snapshot_(Serialize(snapshot)) {
    for (size_t tier = 0; tier < layout_.size(); ++tier) {
      regions_[tier] = {layout_[tier].base_address,
                        std::vector(layout_[tier].region_count, RegionState::kPresent)};
    }
  }

  bool HasInventory() const { return !inventory_.empty(); }

  // Returns false after kExitRequest, or if the keeper has failed.
  bool ServeSuccessor(int socket) {
    SendSection(socket, inventory_);
    SendSection(socket, snapshot_);
    SendSection(socket, Serialize(regions_));
    for (std::array<KeeperRequest, PreviousMemory::kMaxRangeCount> buffer;;) {
      const std::span<KeeperRequest> requests = ReceiveRequests(socket, buffer);
      if (requests.empty()) return true;
      uint64_t reply_bytes = 0;
      for (const KeeperRequest& request : requests) {
        if (request == kExitRequest) return false;
        if (request == kDiscardStateRequest) {  // For the keeper, it is a read of 0 bytes.
          inventory_.clear();
          snapshot_.clear();
        }
        if (request.freed_bytes > 0) MarkReleased(request.address);
        reply_bytes += request.sent_bytes;
      }
      if (!SendBytes(keeper_socket_, std::as_bytes(requests)) || !ForwardReply(socket, reply_bytes))
        return false;
    }
  }

 private:
  void MarkReleased(uint64_t address) {
    for (size_t tier = 0; tier < layout_.size(); ++tier) {
      const auto& [base_address, region_bytes, region_count] = layout_[tier];
      if (const uint64_t offset = address - base_address; offset < region_count * region_bytes)
        regions_[tier].states[offset / region_bytes] = RegionState::kReleased;
    }
  }

  // Reads the whole reply even if the successor has ended, so that the next gets none of it.
  bool ForwardReply(int socket, uint64_t size_bytes) {
    while (size_bytes > 0) {
      const MutableByteSpan block(buffer_.data(), std::min(size_bytes, buffer_.size()));
      if (!ReceiveBytes(keeper_socket_, block)) return false;
      SendBytes(socket, block);
      size_bytes -= block.size();
    }
    return true;
  }

  const int keeper_socket_;
  const PoolLayout layout_;
  std::string inventory_;
  std::string snapshot_;
  PoolRegions regions_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(128 * kKiB);
};

// Returns 0 or an errno value. The proxy itself is a child of the caller, so no node must reap it.
int SpawnProxy(const Address& listen_address, const std::string& snapshot, Duration retention) {
  close_range(0, ~0U, 0);
  prctl(PR_SET_NAME, kKeeperProcessName);
  sigset_t all_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
  ConfigureKeeperProcess();

  const std::string base_name = GetKeeperBaseName(listen_address);
  const FileDescriptor listener = CreateKeeperListener(GenerateKeeperName(base_name));
  if (!listener.IsValid()) return errno;
  const auto sockets = ConnectToKeepers({base_name});
  if (!sockets.IsOk()) return errno;
  std::string inventory;
  if (sockets->empty() || !ReceiveSection(sockets->at(base_name).Get(), inventory)) return 0;
  if (const pid_t pid = fork(); pid != 0) return pid < 0 ? errno : 0;

  KeeperProxy proxy(sockets->at(base_name).Get(), std::move(inventory), snapshot);
  for (Duration timeout = std::max(retention, kSuccessorStartupTimeout);; timeout = retention) {
    const FileDescriptor socket = AcceptSuccessor(
        {.retention = timeout, .listener = listener.Get(), .base_name = base_name.c_str()},
        proxy.HasInventory() ? CreateKeeperListener(base_name) : FileDescriptor());
    if (!socket.IsValid() || !proxy.ServeSuccessor(socket.Get())) return 0;
  }
}

}  // namespace

Status StartKeeperProxy(const Address& listen_address, const std::string& snapshot,
                        Duration retention) {
  const pid_t pid = fork();
  if (pid == 0) _exit(SpawnProxy(listen_address, snapshot, retention));
  if (pid > 0) {
    // The child exits only after the keeper has answered.
    const FileDescriptor child(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
    if (child.IsValid()) WaitForKeeper(child.Get());
    int wait_status = 0;
    TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0));
    if (wait_status == 0) return {};
    errno = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : EINTR;
  }
  return MakeSystemError("cannot start a proxy for the memory keeper of release 0.2");
}

}  // namespace stripecache
