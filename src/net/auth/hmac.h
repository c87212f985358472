// HMAC-SHA256.
#pragma once

#include <nettle/hmac.h>

#include <string_view>

#include "net/auth/peer.h"

namespace stripecache {

inline Digest ComputeHmac(std::string_view key, std::string_view message) {
  hmac_sha256_ctx context{};
  hmac_sha256_set_key(&context, key.size(), reinterpret_cast<const uint8_t*>(key.data()));
  hmac_sha256_update(&context, message.size(), reinterpret_cast<const uint8_t*>(message.data()));
  Digest digest{};
  hmac_sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

}  // namespace stripecache
