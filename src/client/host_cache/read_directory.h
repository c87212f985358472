// Records which keys and versions the host's gets are reading, and predicts which will be reread.
#pragma once

#include <string_view>

#include "client/host_cache/host_memory.h"
#include "protocol/record.h"

namespace stripecache {

// An entry that no get has read for this long is removed, and its reads are forgotten.
inline constexpr Duration kEntryIdleTimeout = 60s;

// The exclusive but advisory right to transfer a value. It ends at the time in its shared word, so
// a paused or killed holder loses it, and that time also identifies the holder.
class Claim {
 public:
  Claim() = default;
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim() { Release(); }

  static constexpr Duration kMaxDuration = 1s;
  static bool IsLive(TimePoint expiry_time, TimePoint now) {
    return expiry_time > now && expiry_time <= now + 2 * kMaxDuration;
  }

  bool IsHeld() const { return word_ != nullptr; }
  // Fails while another claim on `word` is live.
  bool TryAcquire(std::atomic<TimePoint>& word, TimePoint now, Duration duration);
  // Returns false if another get has taken the claim.
  bool Renew(TimePoint expiry_time);
  void Release();

 private:
  std::atomic<TimePoint>* word_ = nullptr;
  TimePoint expiry_time_;
};

// A slot can pass to another key or version at any time, which costs at most a transfer.
// Thread-safe.
class ReadDirectory {
 public:
  explicit ReadDirectory(HostCacheTables& tables) : tables_(tables) {}

  // These two return null if the hash has no slot.
  KeySlot* FindKey(uint64_t hash) const;
  VersionSlot* FindVersion(uint64_t hash) const;
  // These two replace the least valuable slot of a few.
  KeySlot& AddKey(uint64_t hash, TimePoint now);
  VersionSlot& AddVersion(uint64_t hash, TimePoint now);

  // Counts a get of `version`. `previous` is the slot of the key's preceding version, or null.
  void RecordRead(VersionSlot& version, const VersionSlot* previous, std::string_view key,
                  bool is_concurrent, TimePoint now);
  // Returns whether `version` has been read before, or enough similar ones were read again.
  bool IsReuseLikely(const VersionSlot& version) const;

  // Records that a fetcher has run `delay` later than it was due to renew its claim.
  void RecordRenewalDelay(Duration delay, TimePoint now);
  // Returns the longest recent one of the host, which is long if the host lacks cores.
  Duration GetRenewalDelay(TimePoint now) const;

 private:
  std::atomic<uint32_t>& GetReuseRate(const VersionSlot& version) const {
    return tables_.reuse_rates[version.class_index % tables_.reuse_rates.size()];
  }

  HostCacheTables& tables_;
};

}  // namespace stripecache
