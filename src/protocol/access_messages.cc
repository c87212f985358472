#include "protocol/access_messages.h"

namespace stripecache {

std::string CreateTokenRequest::DescribeAction() const {
  std::string action = "the creation of the token " + QuoteText(grant.name);
  if (grant.is_admin) action += ", which is an admin token";
  if (!grant.read_prefixes.empty()) action += ", which reads " + QuoteTexts(grant.read_prefixes);
  if (!grant.write_prefixes.empty()) action += ", which writes " + QuoteTexts(grant.write_prefixes);
  return action;
}

std::string ChangeNamespaceRequest::DescribeAction() const {
  if (change == Change::kDelete) return "the deletion of the namespace " + QuoteText(prefix);
  std::string action =
      fmt::format("the {} of the namespace {}", change == Change::kCreate ? "creation" : "update",
                  QuoteText(prefix));
  if (quota_bytes) action += fmt::format(", with a quota of {} bytes", *quota_bytes);
  if (reserve_bytes) action += fmt::format(", with a reserve of {} bytes", *reserve_bytes);
  return action;
}

}  // namespace stripecache
