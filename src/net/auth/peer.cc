#include "net/auth/peer.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "common/text.h"

namespace stripecache {

Role TokenGrant::GetRole() const {
  if (is_admin) return Role::kAdmin;
  return write_prefixes.empty() ? Role::kRead : Role::kWrite;
}

bool TokenGrant::AllowsAccess(const KeyAccess& access) const {
  const auto covers_key = [&](const std::string& prefix) { return access.key.starts_with(prefix); };
  return access.mode == KeyAccess::Mode::kNone || is_admin ||
         std::ranges::any_of(write_prefixes, covers_key) ||
         (!access.IsWrite() && std::ranges::any_of(read_prefixes, covers_key));
}

std::string Peer::DescribeToken() const {
  constexpr size_t kFingerprintBytes = 4;
  if (named_token) return "token " + QuoteText(named_token->grant.name);
  if (!file_token_hash) return "a client without a token";
  return fmt::format("{} token {:02x}", GetRoleName(role),
                     fmt::join(std::span(*file_token_hash).first(kFingerprintBytes), ""));
}

Status Peer::AuthorizeAccess(const KeyAccess& access) const {
  if (AllowsAccess(access)) return {};
  constexpr auto kActions = std::to_array<std::string_view>(
      {"", "read the key", "write the key", "list the prefix", "delete the prefix"});
  std::string remedy = "that requires a write token";
  if (named_token) {
    const TokenGrant& grant = named_token->grant;
    std::vector<std::string> prefixes = grant.write_prefixes;
    if (!access.IsWrite()) std::ranges::copy(grant.read_prefixes, std::back_inserter(prefixes));
    remedy = fmt::format(
        "it may {} {}", access.IsWrite() ? "write" : "read",
        prefixes.empty() ? "no key" : "only keys that start with " + QuoteTexts(prefixes));
  }
  return MakeError(StatusCode::kUnauthenticated, "{} may not {} {}; {}", DescribeToken(),
                   kActions[static_cast<size_t>(access.mode)], QuoteText(access.key), remedy);
}

std::string_view GetRoleName(Role role) {
  constexpr auto kNames = std::to_array<std::string_view>({"read", "write", "admin", "node"});
  return kNames[static_cast<size_t>(role) - static_cast<size_t>(Role::kRead)];
}

}  // namespace stripecache
