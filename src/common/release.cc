#include "common/release.h"

namespace stripecache {

Release GetOwnRelease() { return {STRIPECACHE_VERSION}; }

std::string FormatRelease(const Release& release) {
  return fmt::format("{}.{}.{}", release.major, release.minor, release.patch);
}

Status MakeUpgradeRequiredError(std::string_view cause) {
  return MakeError(StatusCode::kRefused,
                   "{0}; before you use release {1}, upgrade every daemon and client to {2}, and "
                   "run `stripecache upgrade finalize` of {2}",
                   cause, GetReleaseVersion(), FormatRelease(kMinRelease));
}

Status RequireMinFeatureLevel(FeatureLevel level) {
  if (level >= kMinFeatureLevel) return {};
  return MakeUpgradeRequiredError(
      fmt::format("the cluster has feature level {}", static_cast<int>(level)));
}

}  // namespace stripecache
