#include "node/eviction/key_position.h"

#include <optional>

#include "placement/key_placement.h"

namespace stripecache {

KeyPosition GetKeyPosition(std::string_view key, const GroupConfiguration& configuration,
                           const Member& member) {
  const auto locate = [&](const MemberSet& members) -> std::optional<KeyPosition> {
    const std::optional<SlotNumber> slot = FindSlotNumber(members, member);
    if (!slot) return {};
    const size_t index = GetPermutedPosition(key, *slot);
    return KeyPosition{.is_first = index == 0, .observes_reads = index < members.quorum_size};
  };
  std::optional<KeyPosition> position = locate(configuration.current);
  if (!position && configuration.next) position = locate(*configuration.next);
  return position.value_or(KeyPosition());
}

}  // namespace stripecache
