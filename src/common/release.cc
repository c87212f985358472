#include "common/release.h"

namespace stripecache {

std::string_view GetReleaseVersion() { return STRIPECACHE_VERSION; }

}  // namespace stripecache
