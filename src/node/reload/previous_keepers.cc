#include "node/reload/previous_keepers.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <map>
#include <set>
#include <thread>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "node/reload/keeper_protocol.h"

namespace stripecache {
namespace {

// How long the full backlogs of all listeners together may delay a start. Any user can own a
// listener with a keeper's name, or fill the backlog of a sleeping keeper.
constexpr Duration kConnectTimeout = 500ms;

// Returns the abstract socket names that start with `prefix`.
Result<std::set<std::string>> ListSocketNames(const std::string& prefix) {
  std::set<std::string> names;
  // The kernel can skip a socket if another one closes between two reads of the file.
  for (int pass = 0; pass < 2; ++pass) {
    ASSIGN_OR_RETURN(const std::string table, ReadFile("/proc/self/net/unix"));
    for (const absl::string_view line : absl::StrSplit(table, '\n')) {
      const size_t position = line.find(" @" + prefix);
      if (position != absl::string_view::npos) names.emplace(line.substr(position + 2));
    }
  }
  return names;
}

// Returns a blocking socket for each of `names` on which a process of this user listens.
Result<std::map<std::string, FileDescriptor>> ConnectSockets(std::vector<std::string> names) {
  std::map<std::string, FileDescriptor> sockets;
  const TimePoint deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  while (true) {
    for (const std::string& name : std::exchange(names, {})) {
      FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
      if (!connection.IsValid()) return MakeSystemError("socket");
      if (!AttachSocket(connect, connection.Get(), name)) {
        if (errno == EAGAIN) names.push_back(name);
      } else if (IsPeerSameUser(connection.Get())) {
        fcntl(connection.Get(), F_SETFL, 0);
        for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
          setsockopt(connection.Get(), SOL_SOCKET, option, &kKeeperTimeout, sizeof kKeeperTimeout);
        }
        sockets[name] = std::move(connection);
      }
    }
    if (names.empty() || std::chrono::steady_clock::now() >= deadline) return sockets;
    std::this_thread::sleep_for(10ms);
  }
}

bool ReceiveSection(int socket, std::string& section) {
  for (uint32_t size = 0; ReceiveBytes(socket, std::as_writable_bytes(std::span(&size, 1)));) {
    if (size == 0) return true;
    if (section.size() + size > 4 * kGiB) break;
    section.resize(section.size() + size);
    if (!ReceiveBytes(socket, std::as_writable_bytes(std::span(section)).last(size))) break;
  }
  return false;
}

struct KeeperSections {
  std::string inventory;
  std::string snapshot;
  std::optional<PoolRegions> regions;
};

std::optional<KeeperSections> ReceiveSections(int socket, bool has_single_successor) {
  KeeperSections sections;
  if (!ReceiveSection(socket, sections.inventory)) return {};
  if (has_single_successor) return sections;
  std::string snapshot;
  std::string regions;
  if (!ReceiveSection(socket, snapshot) || !ReceiveSection(socket, regions) ||
      !ByteReader(snapshot).ReadFields(kAppended, sections.snapshot) ||
      !ByteReader(regions).ReadFields(sections.regions.emplace())) {
    return {};
  }
  return sections;
}

}  // namespace

class PreviousKeepers::KeeperConnection final : public PreviousMemory {
 public:
  explicit KeeperConnection(FileDescriptor socket) : socket_(std::move(socket)) {}
  ~KeeperConnection() override {
    send(socket_.Get(), &kExitRequest, sizeof kExitRequest,
         MSG_NOSIGNAL | (has_failed_ ? MSG_DONTWAIT : 0));
  }

  bool ReadBytes(std::span<const AddressRange> ranges, MutableByteSpan destination) override {
    std::vector<KeeperRequest> requests;
    requests.reserve(ranges.size());
    for (const AddressRange& range : ranges) {
      requests.push_back({.address = range.address, .sent_bytes = range.size_bytes});
    }
    if (!SendRequests(requests)) return false;
    // One call for a region is cheaper than its page faults, and overlaps with the keeper's work.
    if (ranges.size() == 1) madvise(destination.data(), destination.size(), MADV_POPULATE_WRITE);
    has_failed_ = !ReceiveBytes(socket_.Get(), destination);
    return !has_failed_;
  }
  void FreeRegion(AddressRange region) override {
    SendRequests({{{.address = region.address, .freed_bytes = region.size_bytes}}});
  }
  bool HasFailed() const override { return has_failed_ || HasExited(); }

  bool HasExited() const {
    pollfd event{.fd = socket_.Get()};
    return poll(&event, 1, 0) == 1;
  }
  bool SendRequests(std::span<const KeeperRequest> requests) {
    has_failed_ = has_failed_ || !SendBytes(socket_.Get(), std::as_bytes(requests));
    return !has_failed_;
  }

 private:
  const FileDescriptor socket_;
  bool has_failed_ = false;
};

Result<Predecessor> PreviousKeepers::FetchPredecessor(const Address& listen_address) {
  const std::string base_name = GetKeeperBaseName(listen_address);
  ASSIGN_OR_RETURN(const std::set<std::string> listed_names, ListSocketNames(base_name + "-"));
  // The newest is first. A keeper that listens on the base name has had no successor.
  std::vector<std::string> names{base_name};
  names.insert(names.end(), listed_names.rbegin(), listed_names.rend());
  ASSIGN_OR_RETURN(auto sockets, ConnectSockets(names));
  Predecessor predecessor;
  for (const std::string& name : names) {
    if (!sockets.contains(name)) continue;
    std::optional<KeeperSections> sections =
        ReceiveSections(sockets[name].Get(), name == base_name);
    // A stalled keeper must also discard its snapshot, which it does as soon as it continues.
    connections_.push_back(std::make_shared<KeeperConnection>(std::move(sockets[name])));
    if (!sections) continue;
    predecessor.sources.push_back({connections_.back(), std::move(sections->regions)});
    if (predecessor.inventory.empty()) {
      predecessor.inventory = std::move(sections->inventory);
      predecessor.snapshot = std::move(sections->snapshot);
    }
  }
  return predecessor;
}

Status PreviousKeepers::DiscardStates() {
  for (const std::shared_ptr<KeeperConnection>& connection : connections_) {
    if (!connection->SendRequests({&kDiscardStateRequest, 1}) && !connection->HasExited()) {
      return MakeError(StatusCode::kUnavailable,
                       "the memory keeper of a previous process has not responded for {} s",
                       kKeeperTimeout.tv_sec);
    }
  }
  connections_.clear();
  return {};
}

}  // namespace stripecache
