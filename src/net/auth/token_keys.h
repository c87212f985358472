// The text and the keys of a named token.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "net/auth/peer.h"

namespace stripecache {

// Names a token on the wire. It is a hash of the stored key.
using TokenId = std::array<uint8_t, 16>;
using Signature = std::array<uint8_t, 64>;

// What the holder of a named token has.
struct TokenSecret {
  Digest client_key{};
  Digest server_public_key{};

  Digest ComputeStoredKey() const;
};

struct GeneratedToken {
  std::string text;  // For the holder.
  TokenKeys keys;    // For the servers.
};

// Uses the kernel's cryptographic generator.
GeneratedToken GenerateToken();
// Returns nothing unless `text` has the form of a named token.
std::optional<TokenSecret> ParseNamedToken(std::string_view text);
TokenId ComputeTokenId(const Digest& stored_key);

Digest ComputeSha256(std::string_view bytes);
// Returns the bytes of a Digest or a TokenId.
template <size_t kSize>
std::string_view ViewBytes(const std::array<uint8_t, kSize>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), kSize};
}

Signature SignMessage(const TokenKeys& keys, std::string_view message);
bool VerifySignature(const TokenSecret& secret, std::string_view message,
                     const Signature& signature);

}  // namespace stripecache
