// The pre-shared keys (RFC 8446, section 2.2) with which a client that has authenticated one daemon
// recognizes all daemons of that cluster.
//
// A daemon derives each key from its identity and a node secret, so it stores none, and a key
// outlasts restarts. A key proves nothing about the client, which still needs its token.
#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/serialization.h"
#include "common/time.h"
#include "net/auth/peer.h"

namespace stripecache {

// A client uses a key for this long. It bounds the time for which a former node secret lets its
// holder pose as a daemon.
inline constexpr Duration kPreSharedKeyLifetime = 1h;

struct PreSharedKey {
  // 16 random bytes, and 16 that show which node secret the key belongs to.
  std::array<uint8_t, 32> identity{};
  Digest secret{};

  STRIPECACHE_FIELDS(identity, secret)
};

// Thread-safe.
class PreSharedKeys {
 public:
  // For servers. Without a node secret, they issue and find no key.
  void SetNodeSecrets(std::vector<std::string> node_secrets);
  std::optional<PreSharedKey> IssueKey();
  std::optional<PreSharedKey> FindIssuedKey(std::span<const uint8_t> identity);

  // For clients. The issuer of `key` has proved that it accepts `token`.
  void StoreClientKey(const PreSharedKey& key, std::string token, TimePoint now);
  // Returns the last stored key, unless it has expired or `tokens` lack its token.
  std::optional<PreSharedKey> FindClientKey(std::span<const std::string> tokens, TimePoint now);

 private:
  std::mutex mutex_;  // Guards the members below. It is held only inside an OpenSslScope.
  std::vector<std::string> node_secrets_;
  PreSharedKey client_key_;
  std::string client_token_;
  TimePoint expiry_time_;
};

}  // namespace stripecache
