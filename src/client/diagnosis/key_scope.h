// The keys that a diagnostic command covers: those with a prefix that the caller's token may read.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "client/runtime/cluster_view.h"
#include "protocol/diagnosis_messages.h"

namespace stripecache {

struct KeyScope {
  std::vector<std::string> prefixes;  // At least one. None starts with another.
  DirectoryRule rule;
};

// If `grant` allows no key with `prefix`, the scope is `prefix`, which the nodes then refuse.
KeyScope RestrictScope(const TokenGrant& grant, std::string_view prefix, uint16_t depth);

// Fails with kRefused unless the nodes serve the messages of diagnosis_messages.h.
inline Status RequireDiagnosisLevel(const ClusterView& view) {
  if (view.GetFeatureLevel() >= FeatureLevel::kLevel4) return {};
  return MakeUpgradeRequiredError("the command requires feature level 4");
}

}  // namespace stripecache
