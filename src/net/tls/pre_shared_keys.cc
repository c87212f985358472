#include "net/tls/pre_shared_keys.h"

#include <nettle/memops.h>

#include <algorithm>

#include "net/auth/handshake.h"
#include "net/auth/hmac.h"
#include "net/tls/openssl.h"

namespace stripecache {
namespace {

PreSharedKey DeriveKey(const std::string& node_secret, std::span<const uint8_t> nonce) {
  const std::string text(nonce.begin(), nonce.end());
  PreSharedKey key{.secret = ComputeHmac(node_secret, "stripecache psk secret" + text)};
  const Digest tag = ComputeHmac(node_secret, "stripecache psk identity" + text);
  std::copy_n(tag.begin(), key.identity.size() - nonce.size(),
              std::ranges::copy(nonce, key.identity.begin()).out);
  return key;
}

}  // namespace

void PreSharedKeys::SetNodeSecrets(std::vector<std::string> node_secrets) {
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  node_secrets_ = std::move(node_secrets);
}

std::optional<PreSharedKey> PreSharedKeys::IssueKey() {
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  if (node_secrets_.empty()) return std::nullopt;
  return DeriveKey(node_secrets_.front(), GenerateNonce());
}

// A wrong key would fail the handshake, whereas no key makes it use the certificate.
std::optional<PreSharedKey> PreSharedKeys::FindIssuedKey(std::span<const uint8_t> identity) {
  if (identity.size() != sizeof(PreSharedKey::identity)) return std::nullopt;
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  for (const std::string& node_secret : node_secrets_) {
    const PreSharedKey key = DeriveKey(node_secret, identity.first(sizeof(Nonce)));
    if (memeql_sec(key.identity.data(), identity.data(), identity.size()) != 0) return key;
  }
  return std::nullopt;
}

void PreSharedKeys::StoreClientKey(const PreSharedKey& key, std::string token, TimePoint now) {
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  client_key_ = key;
  client_token_ = std::move(token);
  expiry_time_ = now + kPreSharedKeyLifetime;
}

std::optional<PreSharedKey> PreSharedKeys::FindClientKey(std::span<const std::string> tokens,
                                                         TimePoint now) {
  const OpenSslScope scope;
  const std::lock_guard lock(mutex_);
  if (now >= expiry_time_ || std::ranges::find(tokens, client_token_) == tokens.end())
    return std::nullopt;
  return client_key_;
}

}  // namespace stripecache
