// The tokens that a process presents and accepts.
//
// A token file has one token on each line. A byte order mark, surrounding whitespace or quotes,
// blank lines and comments are ignored. Several tokens are valid at once during a rotation.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "net/environment.h"

namespace stripecache {

inline constexpr size_t kMinTokenBytes = 16;
inline constexpr size_t kMaxTokenBytes = 1024;
inline constexpr size_t kMaxTokensPerFile = 8;

// An empty path means that no token has that role.
struct CredentialFiles {
  std::string read_token_file;
  std::string write_token_file;
  std::string admin_token_file;
  std::string node_secret_file;
};

struct AcceptedToken {
  std::string secret;
  Role role = Role::kRead;

  bool operator==(const AcceptedToken&) const = default;
};

// A copyable value, not thread-safe. The default instance disables authentication. No error
// message contains a token.
class Credentials {
 public:
  // Presents the tokens of `token_file`, or none if the path is empty. Both loaders fail with
  // kInvalidArgument if a file is unreadable, empty or beyond the limits above.
  static Result<Credentials> LoadForClient(const std::string& token_file);
  // Accepts the tokens of all `files`, and presents the node secret.
  static Result<Credentials> LoadForServer(const CredentialFiles& files);

  // Reads the files again, and returns the first failure. A file that fails keeps its previous
  // tokens, and does not affect the others. An EventLoop calls this every second, so rotation needs
  // no signal or restart.
  Status ReloadFiles();
  // Returns what ReloadFiles would return now.
  Status CheckFiles() const { return Credentials(*this).ReloadFiles(); }

  bool IsAuthenticationRequired() const { return !accepted_tokens_.empty(); }
  // Fails with kInvalidArgument if `address` is not loopback and no token is required.
  Status ValidateListenAddress(const Address& address) const;
  // Returns the role of a token that a peer sent as plain text. Compares in constant time.
  std::optional<Role> FindRole(std::string_view token) const;

  const std::vector<std::string>& GetPresentedTokens() const { return presented_tokens_; }
  // Ordered from the highest role to the lowest.
  const std::vector<AcceptedToken>& GetAcceptedTokens() const { return accepted_tokens_; }

 private:
  Status AcceptTokenFile(const std::string& path, Role role);

  std::string presented_file_;
  CredentialFiles accepted_files_;
  std::vector<std::string> presented_tokens_;
  std::vector<AcceptedToken> accepted_tokens_;
};

}  // namespace stripecache
