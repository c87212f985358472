#include "client/diagnosis/key_scope.h"

#include <set>

namespace stripecache {

KeyScope RestrictScope(const TokenGrant& grant, std::string_view prefix, uint16_t depth) {
  KeyScope scope{.rule = {static_cast<uint16_t>(prefix.size()), depth}};
  if (!grant.AllowsAccess({KeyAccess::Mode::kList, prefix})) {
    std::set<std::string> granted(grant.read_prefixes.begin(), grant.read_prefixes.end());
    granted.insert(grant.write_prefixes.begin(), grant.write_prefixes.end());
    for (const std::string& other : granted) {
      if (other.starts_with(prefix) &&
          (scope.prefixes.empty() || !other.starts_with(scope.prefixes.back())))
        scope.prefixes.push_back(other);
    }
  }
  if (scope.prefixes.empty()) scope.prefixes.emplace_back(prefix);
  return scope;
}

}  // namespace stripecache
