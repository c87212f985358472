#include "placement/zone_limits.h"

#include <algorithm>
#include <array>

namespace stripecache {

size_t CountMaxChunks(const ZoneLayout& zones, SlotMask slots) {
  if (!zones.IsEnabled()) return slots.count();
  std::array<uint8_t, kMaxSlotCount> slot_counts{};
  size_t chunk_count = 0;
  for (size_t index = 0; index < kMaxSlotCount; ++index) {
    chunk_count += slots[index] && slot_counts[zones.GetZone(index)]++ < zones.chunk_limit;
  }
  return chunk_count;
}

size_t ChooseMaxChunkCount(const MemberSet& members, SlotMask usable_slots) {
  const ZoneLayout& zones = members.zones;
  if (!zones.IsEnabled()) return usable_slots.count();
  const size_t full_count = std::min<size_t>(zones.max_chunk_count, members.slots.size());
  const size_t limited_count = CountMaxChunks(zones, usable_slots);
  const bool keeps_limit = limited_count + zones.chunk_limit > full_count;
  return std::min(full_count, keeps_limit ? limited_count : usable_slots.count());
}

uint64_t PackZones(std::span<const std::string_view> names) {
  ZoneLayout layout;
  uint64_t zone_count = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    const size_t first_index = std::ranges::find(names, names[index]) - names.begin();
    const uint64_t zone = first_index == index ? zone_count++ : layout.GetZone(first_index);
    layout.packed_zones |= zone << (4 * index);
  }
  return layout.packed_zones;
}

}  // namespace stripecache
