// Turns what a keeper has read from a crashed node into a snapshot, so that the next process can
// continue the incarnation.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "placement/cluster_map.h"

namespace stripecache {

// Covers what Node::WriteCrashState writes before the fields that it shares with a snapshot.
inline constexpr uint32_t kCrashStateFormat = 1;
// Ends the crash state, which a keeper truncates if it cannot store it.
inline constexpr uint64_t kCrashStateTerminator = 0x6c1f'b2d4'70e9'35a8;

struct CrashSnapshot {
  std::vector<IncarnationId> incarnations;  // The node's own, and those before it.
  // See Predecessor.
  std::string snapshot;
  std::string record_checksums;
};

// `crash_state` is from Node::WriteCrashState. Fails with kCorrupt if it is invalid.
Result<CrashSnapshot> DecodeCrashState(std::string_view crash_state);

}  // namespace stripecache
