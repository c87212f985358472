#include "client/host_cache/read_directory.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <utility>

namespace stripecache {
namespace {

constexpr size_t kBucketSlotCount = 4;

constexpr uint32_t kRateScale = 65536;
// A reuse rate is the average over about this many first reads.
constexpr uint32_t kRateWindow = 64;
// Filling an entry takes about this share of the time of a transfer at 10 Gbit/s.
constexpr uint32_t kMinAdmittedRate = kRateScale / 16;
// A longer delay is a pause, which says nothing about the host's other processes.
constexpr Duration kMaxRenewalDelay = 150ms;
constexpr Duration kRenewalDelayLifetime = 5s;

template <typename Slots>
auto GetBucket(Slots& slots, uint64_t hash) {
  return std::span(slots).subspan(hash % (slots.size() / kBucketSlotCount) * kBucketSlotCount,
                                  kBucketSlotCount);
}

template <typename Slot>
Slot* FindSlot(std::span<Slot> bucket, uint64_t hash) {
  const auto slot =
      std::ranges::find_if(bucket, [hash](Slot& other) { return other.hash == hash; });
  return slot == bucket.end() ? nullptr : &*slot;
}

// Gets that add one hash at the same time choose the same slot.
template <typename Slot, typename Reset>
Slot& AddSlot(std::span<Slot> bucket, uint64_t hash, TimePoint now, const Reset& reset) {
  Slot* victim = nullptr;
  TimePoint min_time;
  for (Slot& slot : bucket) {
    TimePoint time = slot.retention_time;
    if (slot.hash == hash) return slot;
    if (time > now + 2 * kEntryIdleTimeout) time = TimePoint();
    if (victim == nullptr || time < min_time) {
      victim = &slot;
      min_time = time;
    }
  }
  if (victim->hash.exchange(hash) != hash) {
    reset(*victim);
    victim->retention_time = now;
  }
  return *victim;
}

// Keys are alike if they differ only in digits, or after their last separator.
uint64_t HashKeyClass(std::string_view key) {
  std::string prefix(key.substr(0, key.find_last_of("/:") + 1));
  std::erase_if(prefix, absl::ascii_isdigit);
  return ExtendChecksum(0, AsBytes(prefix));
}

}  // namespace

bool Claim::TryAcquire(std::atomic<TimePoint>& word, TimePoint now, Duration duration) {
  Release();
  TimePoint previous = word;
  expiry_time_ = now + std::min(duration, kMaxDuration);
  if (!IsLive(previous, now) && word.compare_exchange_strong(previous, expiry_time_)) word_ = &word;
  return IsHeld();
}

bool Claim::Renew(TimePoint expiry_time) {
  TimePoint previous = std::exchange(expiry_time_, expiry_time);
  if (IsHeld() && !word_->compare_exchange_strong(previous, expiry_time)) word_ = nullptr;
  return IsHeld();
}

void Claim::Release() {
  Renew(TimePoint());
  word_ = nullptr;
}

KeySlot* ReadDirectory::FindKey(uint64_t hash) const {
  return FindSlot(GetBucket(tables_.keys, hash), hash);
}

VersionSlot* ReadDirectory::FindVersion(uint64_t hash) const {
  return hash == 0 ? nullptr : FindSlot(GetBucket(tables_.versions, hash), hash);
}

KeySlot& ReadDirectory::AddKey(uint64_t hash, TimePoint now) {
  return AddSlot(GetBucket(tables_.keys, hash), hash, now, [](KeySlot& slot) {
    slot.version_hash = 0;
    slot.version_counter = 0;
    slot.is_uncacheable = 0;
  });
}

VersionSlot& ReadDirectory::AddVersion(uint64_t hash, TimePoint now) {
  return AddSlot(GetBucket(tables_.versions, hash), hash, now, [](VersionSlot& slot) {
    slot.entry_id = 0;
    slot.range_bytes = 0;
    slot.read_count = 0;
    slot.expired_claim_count = 0;
    slot.has_waiter = 0;
  });
}

void ReadDirectory::RecordRead(VersionSlot& version, const VersionSlot* previous,
                               std::string_view key, bool is_concurrent, TimePoint now) {
  const TimePoint previous_time = version.read_time.exchange(now);
  if (previous_time < now - kEntryIdleTimeout) version.read_count = 0;
  const uint32_t previous_count = version.read_count++;
  if (previous_count == 0) {
    // Overwritten keys have classes of their own, by whether the previous version was reread.
    const uint32_t history =
        previous == nullptr ? 0 : std::clamp(previous->read_count.load(), 1U, 2U);
    version.class_index = (HashKeyClass(key) + history) % tables_.reuse_rates.size();
    std::atomic<uint32_t>& rate = GetReuseRate(version);
    rate = std::min(rate.load(), kRateScale) / kRateWindow * (kRateWindow - 1);
  } else if (previous_count == 1 && !is_concurrent) {
    // Concurrent gets share the transfer without a prediction.
    GetReuseRate(version) += kRateScale / kRateWindow;
  }
}

void ReadDirectory::RecordRenewalDelay(Duration delay, TimePoint now) {
  if (delay <= GetRenewalDelay(now) || delay > kMaxRenewalDelay) return;
  tables_.renewal_delay = delay;
  tables_.renewal_delay_time = now;
}

Duration ReadDirectory::GetRenewalDelay(TimePoint now) const {
  const TimePoint time = tables_.renewal_delay_time;
  if (time < now - kRenewalDelayLifetime || time > now + kRenewalDelayLifetime) return 0s;
  return std::clamp<Duration>(tables_.renewal_delay, 0s, kMaxRenewalDelay);
}

bool ReadDirectory::IsReuseLikely(const VersionSlot& version) const {
  return version.read_count > 1 || GetReuseRate(version) >= kMinAdmittedRate;
}

}  // namespace stripecache
