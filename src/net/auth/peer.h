// Who the client of a connection is, and which keys it may access.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/serialization.h"

namespace stripecache {

// Each role includes the ones before it.
enum class Role : uint8_t { kRead = 1, kWrite = 2, kAdmin = 3, kNode = 4 };

using Digest = std::array<uint8_t, 32>;

// The keys that a request reads or writes. A default instance names none.
struct KeyAccess {
  enum class Mode : uint8_t { kNone, kRead, kWrite, kList, kDeletePrefix };

  Mode mode = Mode::kNone;
  std::string_view key;  // A prefix for the last two modes.

  bool IsWrite() const { return mode == Mode::kWrite || mode == Mode::kDeletePrefix; }
};

// What a named token may do. It may also read the keys that it may write.
struct TokenGrant {
  std::string name;
  std::vector<std::string> read_prefixes;
  std::vector<std::string> write_prefixes;
  bool is_admin = false;  // Includes every key.

  STRIPECACHE_SIZED_FIELDS(name, read_prefixes, write_prefixes, is_admin)
  bool operator==(const TokenGrant&) const = default;

  Role GetRole() const;
  bool AllowsAccess(const KeyAccess& access) const;
};

// What the servers have of a named token. It suffices to act as its holder only through S3.
struct TokenKeys {
  Digest stored_key{};  // The hash of the holder's secret.
  // An Ed25519 key pair, of which the holder has only the public key.
  Digest server_private_key{};
  Digest server_public_key{};

  STRIPECACHE_FIELDS(stored_key, server_private_key, server_public_key)
};

struct NamedToken {
  TokenGrant grant;
  TokenKeys keys;
  std::atomic<bool> is_revoked = false;  // Never cleared.
};

// What a client has proved in the handshake. The default is a client of a server that runs without
// authentication.
struct Peer {
  Role role = Role::kNode;
  // At most one of these two is set.
  std::optional<Digest> file_token_hash;
  std::shared_ptr<const NamedToken> named_token;

  // Returns text for a log or an error, such as "token 'finance'". It does not reveal the token.
  std::string DescribeToken() const;
  bool AllowsAccess(const KeyAccess& access) const {
    return named_token ? named_token->grant.AllowsAccess(access)
                       : role >= Role::kWrite || !access.IsWrite();
  }
  // Fails with kUnauthenticated unless AllowsAccess.
  Status AuthorizeAccess(const KeyAccess& access) const;
};

// Returns "read", "write", "admin" or "node".
std::string_view GetRoleName(Role role);

}  // namespace stripecache
