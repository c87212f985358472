#include "net/auth/token_keys.h"

#include <fmt/format.h>
#include <nettle/eddsa.h>
#include <nettle/sha2.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

namespace stripecache {
namespace {

// Precedes both keys of a TokenSecret in hexadecimal. It also lets a scanner find leaked tokens.
constexpr std::string_view kTokenPrefix = "stripecache_";

const uint8_t* GetData(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

}  // namespace

Digest TokenSecret::ComputeStoredKey() const { return ComputeSha256(ViewBytes(client_key)); }

GeneratedToken GenerateToken() {
  TokenSecret secret;
  TokenKeys keys;
  for (Digest* key : {&secret.client_key, &keys.server_private_key}) {
    CHECK(getentropy(key->data(), key->size()) == 0);
  }
  keys.stored_key = secret.ComputeStoredKey();
  ed25519_sha512_public_key(keys.server_public_key.data(), keys.server_private_key.data());
  return {fmt::format("{}{:02x}{:02x}", kTokenPrefix, fmt::join(secret.client_key, ""),
                      fmt::join(keys.server_public_key, "")),
          keys};
}

std::optional<TokenSecret> ParseNamedToken(std::string_view text) {
  if (!text.starts_with(kTokenPrefix) || text.size() != kTokenPrefix.size() + 4 * sizeof(Digest))
    return std::nullopt;
  TokenSecret secret;
  const char* digits = &text[kTokenPrefix.size()];
  for (Digest* key : {&secret.client_key, &secret.server_public_key}) {
    for (uint8_t& byte : *key) {
      if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
      digits += 2;
    }
  }
  return secret;
}

TokenId ComputeTokenId(const Digest& stored_key) {
  TokenId id{};
  std::ranges::copy_n(ComputeSha256(ViewBytes(stored_key)).begin(), id.size(), id.begin());
  return id;
}

Digest ComputeSha256(std::string_view bytes) {
  sha256_ctx context{};
  sha256_init(&context);
  sha256_update(&context, bytes.size(), GetData(bytes));
  Digest digest{};
  sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

Signature SignMessage(const TokenKeys& keys, std::string_view message) {
  Signature signature{};
  ed25519_sha512_sign(keys.server_public_key.data(), keys.server_private_key.data(), message.size(),
                      GetData(message), signature.data());
  return signature;
}

bool VerifySignature(const TokenSecret& secret, std::string_view message,
                     const Signature& signature) {
  return ed25519_sha512_verify(secret.server_public_key.data(), message.size(), GetData(message),
                               signature.data()) == 1;
}

}  // namespace stripecache
