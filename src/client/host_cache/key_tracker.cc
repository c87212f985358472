#include "client/host_cache/key_tracker.h"

#include <xxhash.h>

namespace stripecache {

KeyTracker::KeyTracker(const ClientContext& context, HostCache& cache, ClusterId cluster_id,
                       std::string_view key)
    : environment_(context.environment),
      state_(context.state),
      cache_(cache),
      cluster_id_(cluster_id),
      key_(key),
      hash_(XXH3_64bits_withSeed(key.data(), key.size(), static_cast<uint64_t>(cluster_id))),
      start_time_(environment_.GetTime()) {}

CacheHint KeyTracker::PrepareRead(bool is_whole_value) {
  const TimePoint now = environment_.GetTime();
  KeySlot* key =
      is_whole_value ? &cache_.directory.AddKey(hash_, now) : cache_.directory.FindKey(hash_);
  if (key == nullptr || key->is_uncacheable != 0) return {};
  CacheHint hint;
  // Even a get of a cached key claims it, since it may have been overwritten. The claim precedes
  // the look-up, because the previous holder records its version before it releases the claim.
  if (is_whole_value) {
    const Duration round_trip_time = state_.scheduler.GetWindow().GetRoundTripTime();
    hint.omits_prefix = !claim_.TryAcquire(key->claim, now, kClaimDuration + 2 * round_trip_time);
    if (hint.omits_prefix) awaited_claim_ = key->claim;
    key->has_waiter = hint.omits_prefix ? 1 : 0;
  }
  if (const VersionSlot* version = cache_.directory.FindVersion(key->version_hash)) {
    // In this order, because a fetcher completes its entry before it releases its claim.
    if ((is_whole_value && Claim::IsLive(version->claim, now)) ||
        (state_.tuning.retain_values && cache_.entries.HasCompleteEntry(version->entry_id))) {
      hint.stripe_id = key->stripe_id.load();
    }
  }
  return hint;
}

bool KeyTracker::IsAwaitingEarlierGet() const {
  const TimePoint now = environment_.GetTime();
  if (!Claim::IsLive(awaited_claim_, now) || now > record_time_ + kClaimDuration) return false;
  const KeySlot* key = cache_.directory.FindKey(hash_);
  return key != nullptr && key->claim.load() == awaited_claim_;
}

void KeyTracker::RecordValue(const SharedValue& value) {
  const TimePoint now = record_time_ = environment_.GetTime();
  const Record& record = value.GetRecord();
  KeySlot& key = cache_.directory.AddKey(hash_, now);
  VersionSlot& version = value.GetSlot();
  const VersionSlot* previous = cache_.directory.FindVersion(key.version_hash);
  if (previous == &version) previous = nullptr;
  if (claim_.IsHeld() && key.has_waiter != 0) version.has_waiter = 1;
  const bool is_concurrent =
      value.IsClaimedByOther() || awaited_claim_ != TimePoint() || version.has_waiter != 0;
  cache_.directory.RecordRead(version, previous, key_, is_concurrent, now);

  const bool is_newer = record.version.counter > key.version_counter;
  if (previous != nullptr && !is_newer && previous->read_time.load() >= start_time_) return;
  if (previous != nullptr && is_newer) cache_.entries.RemoveEntry(previous->entry_id);
  key.stripe_id = record.stripe.id;
  key.version_counter = record.version.counter;
  key.version_hash = value.GetHash();
  key.is_uncacheable = 0;
  key.retention_time = version.read_count > 1 ? now + kEntryIdleTimeout : now;
}

void KeyTracker::RecordUncacheableValue() {
  KeySlot* key = cache_.directory.FindKey(hash_);
  if (key == nullptr || key->is_uncacheable != 0) return;
  RecordMiss();
  key->is_uncacheable = 1;
  // Small values are numerous, and must not displace the slots of cached ones.
  key->retention_time = environment_.GetTime() - kEntryIdleTimeout;
}

void KeyTracker::RecordMiss() {
  const KeySlot* key = cache_.directory.FindKey(hash_);
  if (key == nullptr) return;
  const VersionSlot* version = cache_.directory.FindVersion(key->version_hash);
  if (version != nullptr && version->read_time.load() <= start_time_)
    cache_.entries.RemoveEntry(version->entry_id);
}

}  // namespace stripecache
