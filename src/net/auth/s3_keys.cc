#include "net/auth/s3_keys.h"

#include <fmt/format.h>

#include <charconv>

#include "net/auth/hmac.h"

namespace stripecache {
namespace {

constexpr std::string_view kAccessKeyPrefix = "SC";

}  // namespace

Digest ComputeStoredKey(std::string_view token) {
  const std::optional<TokenSecret> secret = ParseNamedToken(token);
  return secret ? secret->ComputeStoredKey() : ComputeSha256(token);
}

std::string FormatS3AccessKey(const TokenId& id) {
  return fmt::format("{}{:02X}", kAccessKeyPrefix, fmt::join(id, ""));
}

std::optional<TokenId> ParseS3AccessKey(std::string_view text) {
  TokenId id{};
  if (text.size() != kAccessKeyPrefix.size() + 2 * id.size()) return std::nullopt;
  for (size_t index = 0; index < id.size(); ++index) {
    const char* digits = &text[kAccessKeyPrefix.size() + 2 * index];
    std::from_chars(digits, digits + 2, id[index], 16);
  }
  return FormatS3AccessKey(id) == text ? std::optional(id) : std::nullopt;
}

std::string ComputeS3SecretKey(const Digest& stored_key) {
  return fmt::format("{:02x}",
                     fmt::join(ComputeHmac(ViewBytes(stored_key), "stripecache s3 secret"), ""));
}

Digest ComputeS3DateKey(std::string_view secret_key, std::chrono::sys_days day) {
  const std::chrono::year_month_day date(day);
  return ComputeHmac(
      fmt::format("AWS4{}", secret_key),
      fmt::format("{:04}{:02}{:02}", static_cast<int>(date.year()),
                  static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day())));
}

}  // namespace stripecache
