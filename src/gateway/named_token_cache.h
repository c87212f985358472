// The named tokens that a gateway's clients have presented, and what the cluster says of them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "net/auth/token_keys.h"
#include "stripecache/client.h"

namespace stripecache {

// Sets NamedToken::is_revoked within a few seconds of a revocation, and also if the cluster has not
// confirmed the token for 10 s. Thread-safe.
class NamedTokenCache {
 public:
  // `client` needs a timeout of a few seconds at most.
  explicit NamedTokenCache(Client client) : client_(std::move(client)) {}

  // Returns null for an unknown or revoked token. Blocks unless the token is cached.
  Result<std::shared_ptr<const NamedToken>> FindToken(const TokenId& id);
  // Returns nothing unless the token is valid and that of `client` covers its prefixes. Blocks.
  Result<std::optional<Digest>> FetchS3DateKey(const TokenId& id, std::chrono::sys_days day) const;

 private:
  struct Entry {
    std::shared_ptr<NamedToken> token;
    TimePoint confirmation_time;
  };

  void RunRefreshes(const std::stop_token& stop_token);
  // Removes the entries that no connection uses, and returns those that are due.
  std::vector<TokenId> ListDueTokens();
  // Returns false if the cluster does not answer.
  bool RefreshTokens(const std::vector<TokenId>& ids);

  const Client client_;
  std::mutex mutex_;  // Guards entries_, and the start of thread_.
  std::map<TokenId, Entry> entries_;
  std::jthread thread_;
};

}  // namespace stripecache
