// The tokens that a gateway accepts, and the one that each of its connections has presented.
#pragma once

#include <mutex>
#include <optional>

#include "gateway/named_token_cache.h"
#include "net/auth/credentials.h"
#include "net/auth/s3_keys.h"

namespace stripecache {

struct S3Signer {
  Peer peer;
  Digest date_key{};  // See ComputeS3DateKey.
};

// Thread-safe.
class GatewayCredentials {
 public:
  // `client` is for a NamedTokenCache. Unless `files` require authentication, a client without a
  // named token has the highest role.
  GatewayCredentials(Credentials files, Client client)
      : is_required_(files.IsAuthenticationRequired()),
        files_(std::move(files)),
        named_tokens_(std::move(client)) {}

  std::optional<Peer> GetAnonymousPeer() const {
    return is_required_ ? std::nullopt : std::optional(Peer{Role::kAdmin});
  }

  // Returns nothing for a wrong token, and fails if the cluster cannot check a named one.
  Result<std::optional<Peer>> AuthenticatePeer(std::string_view token) {
    if (ParseNamedToken(token)) return FindNamedPeer(ComputeTokenId(ComputeStoredKey(token)));
    const std::lock_guard lock(mutex_);
    return is_required_ ? files_.FindFileToken(token) : GetAnonymousPeer();
  }

  // Returns nothing for an unknown token, and fails if the cluster cannot tell. The caller has to
  // verify a signature before it trusts the result.
  Result<std::optional<S3Signer>> FindS3Signer(const TokenId& id, std::chrono::sys_days day) {
    std::unique_lock lock(mutex_);
    for (const auto& [hash, token] : files_.GetAcceptedTokens()) {
      if (ComputeTokenId(hash) == id)
        return std::optional(
            S3Signer{{token.role, hash}, ComputeS3DateKey(ComputeS3SecretKey(hash), day)});
    }
    lock.unlock();
    ASSIGN_OR_RETURN(const std::optional<Digest> date_key, named_tokens_.FetchS3DateKey(id, day));
    if (!date_key) return std::optional<S3Signer>();
    ASSIGN_OR_RETURN(const std::optional<Peer> peer, FindNamedPeer(id));
    return peer ? std::optional(S3Signer{*peer, *date_key}) : std::nullopt;
  }

  bool IsRevoked(const Peer& peer) const {
    const std::lock_guard lock(mutex_);
    return files_.IsRevoked(peer);
  }

  TlsContexts& GetTls() const { return files_.GetTls(); }

  Status ReloadFiles() {
    const std::lock_guard lock(mutex_);
    return files_.ReloadFiles();
  }

 private:
  Result<std::optional<Peer>> FindNamedPeer(const TokenId& id) {
    ASSIGN_OR_RETURN(const auto named, named_tokens_.FindToken(id));
    if (!named) return std::optional<Peer>();
    return std::optional(Peer{.role = named->grant.GetRole(), .named_token = named});
  }

  const bool is_required_;
  mutable std::mutex mutex_;  // Guards files_.
  Credentials files_;
  NamedTokenCache named_tokens_;
};

// Thread-safe.
class ConnectionToken {
 public:
  explicit ConnectionToken(const GatewayCredentials& credentials)
      : credentials_(credentials), peer_(credentials.GetAnonymousPeer()) {}

  void SetPeer(Peer peer) {
    const std::lock_guard lock(mutex_);
    peer_ = std::move(peer);
  }

  // Absent before authentication, and once the token has been revoked.
  std::optional<Peer> FindPeer() const {
    const std::lock_guard lock(mutex_);
    return peer_ && !credentials_.IsRevoked(*peer_) ? peer_ : std::nullopt;
  }

 private:
  const GatewayCredentials& credentials_;
  mutable std::mutex mutex_;  // Guards peer_.
  std::optional<Peer> peer_;
};

}  // namespace stripecache
