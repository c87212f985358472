// Derives a token's S3 keys from its stored key: TokenKeys::stored_key for a named token, and the
// SHA-256 of a file's token. Neither S3 key reveals the token.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "net/auth/token_keys.h"

namespace stripecache {

Digest ComputeStoredKey(std::string_view token);

std::string FormatS3AccessKey(const TokenId& id);
std::optional<TokenId> ParseS3AccessKey(std::string_view text);
std::string ComputeS3SecretKey(const Digest& stored_key);

// Returns the first key of Signature V4's derivation, which verifies the signatures of one day.
Digest ComputeS3DateKey(std::string_view secret_key, std::chrono::sys_days day);

}  // namespace stripecache
