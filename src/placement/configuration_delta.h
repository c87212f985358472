// A group's configuration, encoded as its difference from one that the receiver has.
#pragma once

#include <optional>
#include <vector>

#include "placement/cluster_map.h"

namespace stripecache {

struct MemberSetDelta {
  struct ChangedSlot {
    uint8_t index = 0;
    Slot slot;
  };

  bool is_based_on_next = false;  // Otherwise the other slots are those of the base's `current`.
  uint8_t slot_count = 0;
  MemberSet without_slots;  // The set's other fields.
  std::vector<ChangedSlot> changed_slots;
};

// An epoch identifies its configuration, so `base_epoch` proves that the receiver has the base.
struct ConfigurationDelta {
  GroupIndex group = 0;
  Epoch base_epoch;
  Epoch epoch;
  // The remaining fields are unused if the two epochs are equal.
  uint32_t generation = 0;
  MemberSetDelta current;
  std::optional<MemberSetDelta> next;
  std::vector<Member> chunk_sources;

  void WriteTo(ByteWriter& writer) const;
  bool ReadFrom(ByteReader& reader);
};

// Requires configurations of one group.
ConfigurationDelta BuildDelta(const GroupConfiguration& base,
                              const GroupConfiguration& configuration);

// Returns nothing unless `base` has delta.base_epoch and the result satisfies IsValidConfiguration.
std::optional<GroupConfiguration> ApplyDelta(const GroupConfiguration& base,
                                             const ConfigurationDelta& delta);

}  // namespace stripecache
