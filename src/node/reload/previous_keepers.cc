#include "node/reload/previous_keepers.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/mman.h>

#include <filesystem>
#include <set>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/release.h"
#include "node/reload/keeper_protocol.h"

namespace stripecache {
namespace {

Result<std::set<std::string>> ListKeeperNames(const std::string& base_name) {
  std::set<std::string> names;
  // The kernel can skip a socket if another one closes between two reads of the file.
  for (int pass = 0; pass < 2; ++pass) {
    ASSIGN_OR_RETURN(const std::string table, ReadFile("/proc/self/net/unix"));
    for (const absl::string_view line : absl::StrSplit(table, '\n')) {
      const size_t position = line.find(" @" + base_name + "-");
      if (position != absl::string_view::npos) names.emplace(line.substr(position + 2));
    }
  }
  return names;
}

Result<std::set<std::string>> ListKeeperPaths(const std::filesystem::path& base_path) {
  std::set<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(base_path.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code type_error;
    if (entry->is_socket(type_error) &&
        entry->path().filename().string().starts_with(base_path.filename().string() + "-")) {
      paths.insert(entry->path());
    }
  }
  if (!error) return paths;
  return MakeError(StatusCode::kUnavailable, "cannot list --handover-directory: {}",
                   error.message());
}

struct KeeperSections {
  std::string inventory;
  std::string snapshot;
  TimePoint resumption_deadline = TimePoint::min();
  bool lacks_deadline = false;  // Whether the keeper's release is below kMinRelease.
  std::string crash_state;
  PoolRegions regions;
};

std::optional<KeeperSections> ReceiveSections(int socket) {
  KeeperSections sections;
  std::string snapshot;
  std::string regions;
  WaitForKeeper(socket);
  if (!ReceiveSection(socket, sections.inventory) || !ReceiveSection(socket, snapshot) ||
      !ReceiveSection(socket, regions) || !ByteReader(regions).ReadFields(sections.regions)) {
    return {};
  }
  ByteReader reader(snapshot);
  if (!reader.ReadFields(kAppended, sections.snapshot)) return {};
  sections.lacks_deadline = !snapshot.empty() && reader.GetRemainingSize() == 0;
  if (!reader.ReadFields(kAppended, sections.resumption_deadline)) return {};
  sections.crash_state = snapshot.substr(snapshot.size() - reader.GetRemainingSize());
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
    if (!destination.empty()) WaitForKeeper(socket_.Get());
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

Result<Predecessor> PreviousKeepers::FetchPredecessor(const std::string& base_name) {
  ASSIGN_OR_RETURN(const std::set<std::string> names, IsSocketPath(base_name)
                                                          ? ListKeeperPaths(base_name)
                                                          : ListKeeperNames(base_name));
  ASSIGN_OR_RETURN(auto sockets, ConnectToKeepers({names.begin(), names.end()}));
  Predecessor predecessor;
  while (!sockets.empty()) {  // The newest is first.
    FileDescriptor socket = std::move(sockets.extract(std::prev(sockets.end())).mapped());
    std::optional<KeeperSections> sections = ReceiveSections(socket.Get());
    // A keeper whose sections are invalid must also discard its snapshot.
    connections_.push_back(std::make_shared<KeeperConnection>(std::move(socket)));
    if (!sections) continue;
    predecessor.sources.push_back({connections_.back(), std::move(sections->regions)});
    if (predecessor.inventory.empty()) {
      if (sections->lacks_deadline)
        return MakeUpgradeRequiredError(
            "the memory at this address is intact, but its release is too old");
      predecessor.inventory = std::move(sections->inventory);
      predecessor.snapshot = std::move(sections->snapshot);
      predecessor.resumption_deadline = sections->resumption_deadline;
      crash_state_ = std::move(sections->crash_state);
    }
  }
  return predecessor;
}

Status PreviousKeepers::DiscardStates() {
  for (const std::shared_ptr<KeeperConnection>& connection : connections_) {
    if (!connection->SendRequests({&kDiscardStateRequest, 1}) && !connection->HasExited()) {
      return {StatusCode::kUnavailable, "cannot write to the memory keeper of a previous process"};
    }
  }
  connections_.clear();
  return {};
}

}  // namespace stripecache
