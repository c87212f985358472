#include "common/release.h"

namespace stripecache {

Release GetOwnRelease() { return {STRIPECACHE_VERSION}; }

std::string FormatRelease(const Release& release) {
  return fmt::format("{}.{}.{}", release.major, release.minor, release.patch);
}

}  // namespace stripecache
