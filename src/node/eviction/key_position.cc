#include "node/eviction/key_position.h"

#include <algorithm>
#include <optional>

#include "placement/key_placement.h"

namespace stripecache {

KeyPosition GetKeyPosition(std::string_view key, const GroupConfiguration& configuration,
                           const Member& member) {
  const auto locate = [&](const MemberSet& members) -> std::optional<KeyPosition> {
    const MemberList permuted = GetPermutedMembers(key, members);
    const size_t index = std::find(permuted.begin(), permuted.end(), member) - permuted.begin();
    if (index == permuted.size()) return {};
    return KeyPosition{.is_first = index == 0, .observes_reads = index < members.quorum_size};
  };
  std::optional<KeyPosition> position = locate(configuration.current);
  if (!position && configuration.next) position = locate(*configuration.next);
  return position.value_or(KeyPosition());
}

}  // namespace stripecache
