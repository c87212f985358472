// Keeps the versions that clients send from exhausting or bypassing a group's clock.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "node/node_context.h"
#include "protocol/record.h"

namespace stripecache {

// A client may choose any counter up to this one, which exceeds every wall clock in microseconds.
inline constexpr uint64_t kMaxFreeCounter = uint64_t{1} << 62;
// Above that, one request raises the clock by at most this much, so exhaustion takes 2^52 requests.
inline constexpr uint64_t kMaxCounterStep = 1024;
inline constexpr uint64_t kMaxCounter = INT64_MAX;

class VersionValidator {
 public:
  explicit VersionValidator(NodeContext& context) : context_(context) {}

  // A generation that an earlier reset ended is not always lower than the present one.
  bool IsInGeneration(GroupIndex group, const Version& version) const;

  // Raises the clock to `version`, so that every later write exceeds it. Requires that the node is
  // a voter. Fails with kFenced for another generation, and with kInvalidArgument above
  // kMaxCounter. Fails with kNotReady for too large a step, and then fetches the clocks of the
  // other members, in case it is this one that is behind.
  Status AdmitVersion(GroupIndex group, const Version& version);

 private:
  void FetchClocks(GroupIndex group);

  NodeContext& context_;
  std::map<GroupIndex, std::vector<Handle>> fetches_;  // The calls and the timeout of each.
};

}  // namespace stripecache
