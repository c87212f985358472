#include "node/reload/handover_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>

#include "common/text.h"
#include "node/reload/keeper_protocol.h"

namespace stripecache {
namespace {

// With the name of a keeper, the path must fit the 107 bytes of a socket address.
constexpr size_t kMaxPathBytes = 66;

}  // namespace

Result<HandoverDirectory> HandoverDirectory::Open(const std::string& path) {
  const auto make_error = [&](std::string_view problem) {
    return MakeError(StatusCode::kInvalidArgument, "--handover-directory is {}, but {}",
                     QuoteText(path), problem);
  };
  if (!path.starts_with('/') || path.size() > kMaxPathBytes)
    return make_error(fmt::format("must be an absolute path of at most {} bytes", kMaxPathBytes));
  HandoverDirectory result;
  result.socket_path_ = path + "/handover";
  result.directory_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat attributes {};
  if (!result.directory_.IsValid() || fstat(result.directory_.Get(), &attributes) != 0)
    return make_error(MakeSystemError("cannot be opened").GetMessage());
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return make_error(fmt::format("must belong to user {}, who alone may write to it", geteuid()));
  result.socket_ = FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!result.socket_.IsValid()) return MakeSystemError("socket");
  return result;
}

Result<bool> HandoverDirectory::TryLock() {
  if (flock(directory_.Get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return false;
    return MakeSystemError("cannot lock --handover-directory");
  }
  unlink(socket_path_.c_str());
  if (!AttachSocket(bind, socket_.Get(), socket_path_))
    return MakeSystemError("cannot create " + QuoteText(socket_path_));
  return true;
}

void HandoverDirectory::SendRequest(const HandoverRequest& request) const {
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (AttachSocket(connect, sender.Get(), socket_path_))
    SendBytes(sender.Get(), AsBytes(Serialize(request)));
}

std::vector<HandoverRequest> HandoverDirectory::ReceiveRequests() const {
  constexpr int kMaxRequestCount = 1024;
  std::vector<HandoverRequest> requests;
  std::array<char, 256> buffer{};
  for (int index = 0; index < kMaxRequestCount; ++index) {
    const ssize_t size = recv(socket_.Get(), buffer.data(), buffer.size(), 0);
    if (size < 0) break;
    const auto request = Deserialize<HandoverRequest>(std::string_view(buffer.data(), size));
    if (request.IsOk()) requests.push_back(*request);
  }
  return requests;
}

}  // namespace stripecache
