#include "net/auth/credentials.h"

#include <unistd.h>

#include <cerrno>
#include <future>
#include <utility>

#include "common/file.h"
#include "common/text.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr uint64_t kMaxTokenFileBytes = kMiB;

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
  if (tokens.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "token file {} has 0 tokens, expected 1 or more",
                     path);
  }
  return tokens;
}

}  // namespace

Result<Credentials> Credentials::LoadForClient(const std::string& token_file,
                                               const TlsOptions& tls) {
  Credentials credentials;
  ASSIGN_OR_RETURN(credentials.tls_, TlsContexts::Create(tls, {}));
  credentials.presented_file_ = token_file;
  RETURN_IF_ERROR(credentials.ReloadFiles());
  return credentials;
}

Result<Credentials> Credentials::LoadForServer(const CredentialFiles& files,
                                               const TlsOptions& tls) {
  Credentials credentials;
  ASSIGN_OR_RETURN(credentials.tls_, TlsContexts::Create(tls, files.certificate));
  credentials.presented_file_ = files.node_secret_file;
  credentials.accepted_files_ = files;
  RETURN_IF_ERROR(credentials.ReloadFiles());
  return credentials;
}

Status Credentials::ReloadFiles() {
  Result<std::vector<std::string>> presented = ReadTokenFile(presented_file_);
  Status first_error = presented.GetStatus();
  if (presented.IsOk()) presented_tokens_ = *std::move(presented);
  presented_tokens_.resize(std::min(presented_tokens_.size(), kMaxPresentedTokenCount));
  const auto previous_tokens = std::exchange(accepted_tokens_, {});
  for (const auto& [role, path] : {std::pair(Role::kNode, accepted_files_.node_secret_file),
                                   std::pair(Role::kAdmin, accepted_files_.admin_token_file),
                                   std::pair(Role::kWrite, accepted_files_.write_token_file),
                                   std::pair(Role::kRead, accepted_files_.read_token_file)}) {
    const Status status = AcceptTokenFile(path, role);
    if (status.IsOk()) continue;
    if (first_error.IsOk()) first_error = status;
    for (const auto& entry : previous_tokens) {
      if (entry.second.role == role) accepted_tokens_.insert(entry);
    }
  }
  // The node secrets are what a server presents.
  if (!accepted_files_.node_secret_file.empty())
    tls_->GetPreSharedKeys().SetNodeSecrets(presented_tokens_);
  const Status tls_status = tls_->ReloadFiles();
  return first_error.IsOk() ? tls_status : first_error;
}

Status Credentials::AcceptTokenFile(const std::string& path, Role role) {
  ASSIGN_OR_RETURN(std::vector<std::string> tokens, ReadTokenFile(path));
  std::map<Digest, AcceptedToken> file_tokens;
  for (std::string& token : tokens) {
    const Digest hash = ComputeSha256(token);
    if (accepted_tokens_.contains(hash)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "token file {} repeats a token of a more privileged role", path);
    }
    if (ParseNamedToken(token)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "token file {} has a named token, which belongs only in a client's file",
                       path);
    }
    file_tokens[hash] = {std::move(token), role};
  }
  accepted_tokens_.merge(file_tokens);
  return {};
}

Status Credentials::ValidateListenAddress(const Address& address) const {
  if (IsLoopbackAddress(address) || IsAuthenticationRequired()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "refusing to listen on {} without credentials: configure token files, or listen "
                   "on a loopback address",
                   FormatAddress(address));
}

std::optional<Peer> Credentials::FindFileToken(std::string_view token) const {
  const auto entry = accepted_tokens_.find(ComputeSha256(token));
  if (entry == accepted_tokens_.end()) return std::nullopt;
  return Peer{entry->second.role, entry->first};
}

bool Credentials::IsRevoked(const Peer& peer) const {
  if (!peer.file_token_hash) return peer.named_token && peer.named_token->is_revoked;
  const auto entry = accepted_tokens_.find(*peer.file_token_hash);
  return entry == accepted_tokens_.end() || entry->second.role != peer.role;
}

}  // namespace stripecache
