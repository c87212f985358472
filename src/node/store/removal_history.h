// Remembers, in a table of fixed size, why recently removed keys have no value.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "net/environment.h"
#include "placement/key_placement.h"
#include "protocol/removal.h"

namespace stripecache {

// An entry describes the latest record that this node has stored for its key, since every other
// record removes it. Only the first members of a key's permutation and the one that evicts it add
// an entry, so the cluster remembers four times as many keys. See journal/miss-reasons.md.
class RemovalHistory {
 public:
  RemovalHistory(Environment& environment, uint64_t node_memory_bytes);

  // Call whenever the node's slot in the group may have changed. Empty unless the node votes.
  void SetSlot(GroupIndex group, std::optional<SlotNumber> slot);
  // Call when the group's records are discarded, since the node may then miss later ones.
  void ForgetGroup(GroupIndex group);
  // Call for every record that the node stores, and for a value that it drops as expired.
  void RecordChange(GroupIndex group, std::string_view key, RecordKind kind);
  // Call after RecordChange if this node has chosen to evict the key.
  void RecordEviction(GroupIndex group, std::string_view key, EvictionCause cause);

  Removal FindRemoval(GroupIndex group, std::string_view key) const;

 private:
  static constexpr size_t kBucketEntryCount = 19;

  struct Reason {
    uint8_t kind : 3;
    uint8_t cause_number : 5;  // EvictionCause + 1, or 0.
  };
  // Times are GetTimeSeconds. A free entry has time 0.
  struct Bucket {
    std::array<uint64_t, kBucketEntryCount> hashes{};
    std::array<uint32_t, kBucketEntryCount> times{};
    std::array<Reason, kBucketEntryCount> reasons{};
    uint32_t forgotten_time = 0;  // Of the latest entry that was displaced.
  };
  static_assert(sizeof(Bucket) == 256);

  struct GroupState {
    uint64_t seed = 0;  // Of the hashes. A new one makes all entries of the group unreachable.
    std::optional<SlotNumber> slot;
    uint32_t slot_time = 0;

    bool RemembersKey(std::string_view key) const;
  };

  uint32_t GetTimeSeconds() const;
  GroupState& GetOrCreateGroup(GroupIndex group);
  // Removes the key's entry, and adds one if there is a `reason`.
  void ReplaceEntry(const GroupState& state, std::string_view key, std::optional<Reason> reason);

  Environment& environment_;
  const TimePoint start_time_;
  std::vector<Bucket> buckets_;
  absl::flat_hash_map<GroupIndex, GroupState> groups_;
  uint64_t last_seed_ = 0;
};

}  // namespace stripecache
