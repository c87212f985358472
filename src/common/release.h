// The version of this release, and the levels of the wire protocol that it implements.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "common/serialization.h"
#include "common/status.h"

namespace stripecache {

// A set of protocol features. The cluster map names a level that every daemon implements, and no
// process depends on a feature above it. docs/internals/wire-protocol.md lists the levels.
enum class FeatureLevel : uint16_t { kLevel1 = 1, kLevel2 = 2, kLevel3 = 3, kLevel4 = 4 };

// Stored state may name a lower level, but no process serves a cluster that runs at one.
inline constexpr FeatureLevel kMinFeatureLevel = FeatureLevel::kLevel3;
inline constexpr FeatureLevel kMaxFeatureLevel = FeatureLevel::kLevel4;

// The default is the first release, which does not send its version.
struct Release {
  uint16_t major = 0;
  uint16_t minor = 1;
  uint16_t patch = 0;

  STRIPECACHE_FIELDS(major, minor, patch)
  auto operator<=>(const Release&) const = default;
};

// The oldest daemons and clients that work with this release.
inline constexpr Release kMinRelease{0, 3, 1};

Release GetOwnRelease();

// Returns the version number, such as "0.2.0".
std::string FormatRelease(const Release& release);
inline std::string GetReleaseVersion() { return FormatRelease(GetOwnRelease()); }

// Returns kRefused with `cause`, followed by the upgrade step.
Status MakeUpgradeRequiredError(std::string_view cause);
// Returns that error if `level` is below kMinFeatureLevel.
Status RequireMinFeatureLevel(FeatureLevel level);

}  // namespace stripecache
