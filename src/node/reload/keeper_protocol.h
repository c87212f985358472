// What a memory keeper and a successor exchange over the keeper's Unix socket.
//
// The keeper first sends three sections: the inventory, the snapshot and the PoolRegions. A section
// consists of blocks with a 32-bit size, the last of which is empty. The successor then sends
// KeeperRequests.
//
// The second section has a string, which is empty after a crash, the resumption deadline, and any
// crash state: ReloadedOptions and Node::WriteCrashState.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/file_descriptor.h"
#include "net/address.h"

namespace stripecache {

inline constexpr const char* kKeeperProcessName = "memory-keeper";

// Asks for `sent_bytes` at `address`, or to free the region there.
struct KeeperRequest {
  uint64_t address = 0;
  uint64_t freed_bytes = 0;
  uint64_t sent_bytes = 0;

  bool operator==(const KeeperRequest&) const = default;
};

// The successor is about to serve, so no later one may receive the inventory or the snapshot.
inline constexpr KeeperRequest kDiscardStateRequest{.address = 1};
inline constexpr KeeperRequest kExitRequest{.address = 2};

// Any other socket name is abstract, and so belongs to one network namespace.
inline bool IsSocketPath(std::string_view name) { return name.starts_with('/'); }
// Passes `name` to `attach`, which is bind or connect.
bool AttachSocket(decltype(&connect) attach, int socket, std::string_view name);

// The prefix of the socket names of all keepers of a node. `directory` is that of its
// HandoverDirectory, or empty.
std::string GetKeeperBaseName(const Address& listen_address, const std::string& directory);
// The names sort by time. Their random part prevents another user from binding one first.
std::string GenerateKeeperName(std::string_view base_name);

// After a failure, the result is invalid and errno has the cause.
FileDescriptor CreateKeeperListener(std::string_view name);
// Returns a blocking socket for each of `names` on which a process of this user listens. It has no
// timeout: a keeper that is only stopped still has the memory.
Result<std::map<std::string, FileDescriptor>> ConnectToKeepers(std::vector<std::string> names);
bool IsPeerSameUser(int socket);

// Whether SIGINT or SIGTERM has arrived in a process that does not serve yet.
bool IsTerminationPending();

// Returns once a keeper has made `descriptor` readable. The event loop cannot handle a signal
// meanwhile, so one ends the process as a crash does, which leaves the memory with the keepers.
void WaitForKeeper(int descriptor);
bool ReceiveSection(int socket, std::string& section);

// None of these allocates.
bool SendBytes(int socket, ByteSpan bytes);
bool ReceiveBytes(int socket, MutableByteSpan bytes);
// Returns the requests that have arrived, or none once the successor has disconnected.
std::span<KeeperRequest> ReceiveRequests(int socket, std::span<KeeperRequest> buffer);

}  // namespace stripecache
