// Where a node stands in a key's permutation of its group's members.
#pragma once

#include <string_view>

#include "placement/cluster_map.h"

namespace stripecache {

struct KeyPosition {
  bool is_first = false;
  // Among the first Q members, which every get asks. Later members see only some gets.
  bool observes_reads = false;
};

KeyPosition GetKeyPosition(std::string_view key, const GroupConfiguration& configuration,
                           const Member& member);

}  // namespace stripecache
