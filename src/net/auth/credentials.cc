#include "net/auth/credentials.h"

#include <nettle/memops.h>
#include <unistd.h>

#include <cerrno>
#include <future>
#include <utility>

#include "common/file.h"
#include "common/text.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr uint64_t kMaxTokenFileBytes = 64 * kKiB;

// Peers can use up the process's descriptors, which must not keep their tokens valid. A thread
// with its own, empty descriptor table can still open the file.
Result<std::vector<TextLine>> ReadTokenLines(const std::string& path) {
  errno = 0;
  Result<std::vector<TextLine>> lines = ReadTextLines(path, kMaxTokenFileBytes);
  if (lines.IsOk() || errno != EMFILE) return lines;
  const auto finished = std::make_shared<std::promise<void>>();
  const std::future<void> future = finished->get_future();
  RETURN_IF_ERROR(StartLibraryThread("token-file", [&, finished] {
    if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0)
      lines = ReadTextLines(path, kMaxTokenFileBytes);
    finished->set_value();
  }));
  future.wait();
  return lines;
}

Result<std::vector<std::string>> ReadTokenFile(const std::string& path) {
  std::vector<std::string> tokens;
  if (path.empty()) return tokens;
  ASSIGN_OR_RETURN(std::vector<TextLine> lines, ReadTokenLines(path));
  for (TextLine& line : lines) {
    // Otherwise a comment, which is easy to guess, would be a valid token.
    if (line.text.starts_with('#')) continue;
    line.text = std::string(ParseSettingValue(line.text));
    if (line.text.size() < kMinTokenBytes || line.text.size() > kMaxTokenBytes) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the token on line {} of {} must have {} to {} bytes; generate one with "
                       "\"openssl rand -hex 32\"",
                       line.line_number, path, kMinTokenBytes, kMaxTokenBytes);
    }
    tokens.push_back(std::move(line.text));
  }
  if (tokens.empty() || tokens.size() > kMaxTokensPerFile) {
    return MakeError(StatusCode::kInvalidArgument, "token file {} has {} tokens, expected 1 to {}",
                     path, tokens.size(), kMaxTokensPerFile);
  }
  return tokens;
}

}  // namespace

Result<Credentials> Credentials::LoadForClient(const std::string& token_file) {
  Credentials credentials;
  credentials.presented_file_ = token_file;
  RETURN_IF_ERROR(credentials.ReloadFiles());
  return credentials;
}

Result<Credentials> Credentials::LoadForServer(const CredentialFiles& files) {
  Credentials credentials;
  credentials.presented_file_ = files.node_secret_file;
  credentials.accepted_files_ = files;
  RETURN_IF_ERROR(credentials.ReloadFiles());
  return credentials;
}

Status Credentials::ReloadFiles() {
  Result<std::vector<std::string>> presented = ReadTokenFile(presented_file_);
  Status first_error = presented.GetStatus();
  if (presented.IsOk()) presented_tokens_ = *std::move(presented);
  const std::vector<AcceptedToken> previous_tokens = std::exchange(accepted_tokens_, {});
  for (const auto& [role, path] : {std::pair(Role::kNode, accepted_files_.node_secret_file),
                                   std::pair(Role::kAdmin, accepted_files_.admin_token_file),
                                   std::pair(Role::kWrite, accepted_files_.write_token_file),
                                   std::pair(Role::kRead, accepted_files_.read_token_file)}) {
    const Status status = AcceptTokenFile(path, role);
    if (status.IsOk()) continue;
    if (first_error.IsOk()) first_error = status;
    for (const AcceptedToken& token : previous_tokens) {
      if (token.role == role) accepted_tokens_.push_back(token);
    }
  }
  return first_error;
}

Status Credentials::AcceptTokenFile(const std::string& path, Role role) {
  ASSIGN_OR_RETURN(std::vector<std::string> tokens, ReadTokenFile(path));
  for (const std::string& token : tokens) {
    if (FindRole(token) > role) {
      return MakeError(StatusCode::kInvalidArgument,
                       "token file {} repeats a token of a more privileged role", path);
    }
  }
  for (std::string& token : tokens) accepted_tokens_.push_back({std::move(token), role});
  return {};
}

Status Credentials::ValidateListenAddress(const Address& address) const {
  if (IsLoopbackAddress(address) || IsAuthenticationRequired()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "refusing to listen on {} without credentials: configure token files, or listen "
                   "on a loopback address",
                   FormatAddress(address));
}

std::optional<Role> Credentials::FindRole(std::string_view token) const {
  for (const AcceptedToken& accepted : accepted_tokens_) {
    if (accepted.secret.size() == token.size() &&
        memeql_sec(accepted.secret.data(), token.data(), token.size()) != 0) {
      return accepted.role;
    }
  }
  return std::nullopt;
}

}  // namespace stripecache
