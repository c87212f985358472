#include "node/store/removal_history.h"

#include <xxhash.h>

#include <algorithm>

namespace stripecache {
namespace {

constexpr uint64_t kMemoryDivisor = 512;
constexpr uint64_t kMinTableBytes = 4 * kKiB;
constexpr uint64_t kMaxTableBytes = 4 * kMiB;
// A get needs the replies of all but two of the first members, so it hears from one of these.
constexpr size_t kRememberingMemberCount = 3;

uint64_t HashKey(std::string_view key, uint64_t seed) {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

}  // namespace

bool RemovalHistory::GroupState::RemembersKey(std::string_view key) const {
  return slot && GetPermutedPosition(key, *slot) < kRememberingMemberCount;
}

// The whole table is resident from the start, so it never grows into the reserve of a full node.
RemovalHistory::RemovalHistory(Environment& environment, uint64_t node_memory_bytes)
    : environment_(environment),
      start_time_(environment.GetTime()),
      buckets_(std::clamp(node_memory_bytes / kMemoryDivisor, kMinTableBytes, kMaxTableBytes) /
               sizeof(Bucket)) {}

uint32_t RemovalHistory::GetTimeSeconds() const {
  return static_cast<uint32_t>((environment_.GetTime() - start_time_) / 1s) + 1;
}

RemovalHistory::GroupState& RemovalHistory::GetOrCreateGroup(GroupIndex group) {
  GroupState& state = groups_[group];
  // Multiples of the golden ratio, because XXH3 mixes nearby seeds poorly for short keys.
  if (state.seed == 0) state.seed = last_seed_ += 0x9e3779b97f4a7c15;
  return state;
}

void RemovalHistory::SetSlot(GroupIndex group, std::optional<SlotNumber> slot) {
  if (!slot && !groups_.contains(group)) return;
  GroupState& state = GetOrCreateGroup(group);
  if (std::exchange(state.slot, slot) != slot) state.slot_time = GetTimeSeconds();
}

void RemovalHistory::ForgetGroup(GroupIndex group) {
  if (const auto entry = groups_.extract(group)) SetSlot(group, entry.mapped().slot);
}

void RemovalHistory::RecordChange(GroupIndex group, std::string_view key, RecordKind kind) {
  const auto state = groups_.find(group);
  if (state == groups_.end()) return;
  const bool is_added = kind != RecordKind::kValue && state->second.RemembersKey(key);
  ReplaceEntry(state->second, key,
               is_added ? std::optional(Reason{static_cast<uint8_t>(kind), 0}) : std::nullopt);
}

void RemovalHistory::RecordEviction(GroupIndex group, std::string_view key, EvictionCause cause) {
  ReplaceEntry(GetOrCreateGroup(group), key,
               Reason{static_cast<uint8_t>(RecordKind::kEvicted),
                      static_cast<uint8_t>(static_cast<uint8_t>(cause) + 1)});
}

void RemovalHistory::ReplaceEntry(const GroupState& state, std::string_view key,
                                  std::optional<Reason> reason) {
  const uint64_t hash = HashKey(key, state.seed);
  Bucket& bucket = buckets_[hash % buckets_.size()];
  size_t index = std::ranges::find(bucket.hashes, hash) - bucket.hashes.begin();
  if (index == kBucketEntryCount) {
    if (!reason) return;
    index = std::ranges::min_element(bucket.times) - bucket.times.begin();
    bucket.forgotten_time = std::max(bucket.forgotten_time, bucket.times[index]);
  }
  bucket.hashes[index] = hash;
  bucket.times[index] = reason ? GetTimeSeconds() : 0;
  bucket.reasons[index] = reason.value_or(Reason());
}

Removal RemovalHistory::FindRemoval(GroupIndex group, std::string_view key) const {
  const auto state = groups_.find(group);
  if (state == groups_.end()) return {};
  const uint64_t hash = HashKey(key, state->second.seed);
  const Bucket& bucket = buckets_[hash % buckets_.size()];
  const size_t index = std::ranges::find(bucket.hashes, hash) - bucket.hashes.begin();
  const uint32_t now = GetTimeSeconds();
  if (index < kBucketEntryCount && bucket.times[index] != 0) {
    const Reason reason = bucket.reasons[index];
    Removal removal{.kind = RecordKind{reason.kind},
                    .age = std::chrono::seconds(std::max(now - bucket.times[index], 1U))};
    if (reason.cause_number != 0)
      removal.cause = static_cast<EvictionCause>(reason.cause_number - 1);
    return removal;
  }
  if (!state->second.RemembersKey(key)) return {};
  // Rounds up, since an entry of the same second may be gone.
  const uint32_t complete_time = std::max(state->second.slot_time, bucket.forgotten_time) + 1;
  return {.age = std::chrono::seconds(now - std::min(now, complete_time))};
}

}  // namespace stripecache
