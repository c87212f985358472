// The version of this release, and the levels of the wire protocol that it implements.
#pragma once

#include <cstdint>
#include <string_view>

namespace stripecache {

// A set of protocol features. The cluster map names a level that every daemon implements, and no
// process depends on a feature above it. docs/wire-protocol.md lists the features of each level.
enum class FeatureLevel : uint16_t { kLevel1 = 1, kLevel2 = 2 };

inline constexpr FeatureLevel kMaxFeatureLevel = FeatureLevel::kLevel2;

// Returns the version number, such as "0.2.0".
std::string_view GetReleaseVersion();

}  // namespace stripecache
