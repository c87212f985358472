// The tokens that a process presents and accepts, and its TLS configuration.
//
// A token file has one token on each line. A byte order mark, surrounding whitespace or quotes,
// blank lines and comments are ignored. Several tokens are valid at once during a rotation.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "net/auth/token_keys.h"
#include "net/environment.h"
#include "net/tls/tls_contexts.h"

namespace stripecache {

inline constexpr size_t kMinTokenBytes = 16;
inline constexpr size_t kMaxTokenBytes = 1024;
// A client presents only this many of its file's tokens, so that they fit in one frame.
inline constexpr size_t kMaxPresentedTokenCount = 24;

// An empty path means that no token has that role.
struct CredentialFiles {
  std::string read_token_file;
  std::string write_token_file;
  std::string admin_token_file;
  std::string node_secret_file;
  CertificateFiles certificate;
};

struct AcceptedToken {
  std::string secret;
  Role role = Role::kRead;
};

// Returns null for an unknown or revoked token.
using NamedTokenLookup = std::function<std::shared_ptr<const NamedToken>(const TokenId&)>;

// A copyable value, not thread-safe. The default instance disables authentication. No error
// message contains a token.
class Credentials {
 public:
  // Presents the tokens of `token_file`, or none if the path is empty. Both loaders fail with
  // kInvalidArgument if a file is unreadable, empty or beyond the limits above.
  static Result<Credentials> LoadForClient(const std::string& token_file,
                                           const TlsOptions& tls = {});
  // Accepts the tokens of all `files`, and presents the node secret.
  static Result<Credentials> LoadForServer(const CredentialFiles& files,
                                           const TlsOptions& tls = {});

  // Reads the files again, and returns the first failure. A file that fails keeps its previous
  // contents, and does not affect the others. An EventLoop calls this every second, so rotation
  // needs no signal or restart.
  Status ReloadFiles();
  // Returns what ReloadFiles would return now.
  Status CheckFiles() const { return Credentials(*this).ReloadFiles(); }

  // For a server that accepts only named tokens.
  void RequireAuthentication() { is_authentication_required_ = true; }
  bool IsAuthenticationRequired() const {
    return is_authentication_required_ || !accepted_tokens_.empty();
  }
  // Fails with kInvalidArgument if `address` is not loopback and no token is required.
  Status ValidateListenAddress(const Address& address) const;
  // Returns the holder of a file's token, which a peer has sent as plain text.
  std::optional<Peer> FindFileToken(std::string_view token) const;
  // Whether the token of `peer` has been revoked, or has left the file of its role.
  bool IsRevoked(const Peer& peer) const;

  // Accepts named tokens too, even without IsAuthenticationRequired. `lookup` runs on the thread of
  // each loop that listens with these credentials.
  void SetNamedTokenLookup(NamedTokenLookup lookup) { named_token_lookup_ = std::move(lookup); }
  std::shared_ptr<const NamedToken> FindNamedToken(const TokenId& id) const {
    return named_token_lookup_ ? named_token_lookup_(id) : nullptr;
  }

  // All copies share it.
  TlsContexts& GetTls() const { return *tls_; }

  const std::vector<std::string>& GetPresentedTokens() const { return presented_tokens_; }
  // By hash, so that the duration of a lookup says nothing about a token.
  const std::map<Digest, AcceptedToken>& GetAcceptedTokens() const { return accepted_tokens_; }

 private:
  Status AcceptTokenFile(const std::string& path, Role role);

  std::string presented_file_;
  CredentialFiles accepted_files_;
  std::vector<std::string> presented_tokens_;
  std::map<Digest, AcceptedToken> accepted_tokens_;
  NamedTokenLookup named_token_lookup_;
  std::shared_ptr<TlsContexts> tls_ = std::make_shared<TlsContexts>();
  bool is_authentication_required_ = false;
};

}  // namespace stripecache
