// The memory that a user's client processes on a host share for values, and its layout.
//
// Any process may stop at any step, so nothing here has a mutex. Only the range locks of HostMemory
// decide whether bytes may be overwritten. The tables are advisory: readers bound what they read
// from them, and check each entry against its name and checksums. All zeros are an empty cache.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "client/runtime/buffer_pool.h"
#include "coding/checksum.h"
#include "common/time.h"

namespace stripecache {

// Memory is allocated in units, and is taken from and returned to the system in pages.
inline constexpr uint64_t kUnitsPerPage = 8;
inline constexpr uint64_t kMaxUnitCount = uint64_t{1} << 18;
inline constexpr uint64_t kPiecesPerUnit = 8;

// The SHA-256 of a cluster id, a key and its record.
using EntryName = std::array<uint64_t, 4>;

enum class PageState : uint8_t { kAbsent, kPartial, kCommitted };

// Not a bool, so that every value of its byte is valid.
using SharedFlag = std::atomic<uint8_t>;

// What a get needs before it has the record.
struct alignas(64) KeySlot {
  std::atomic<uint64_t> hash;
  std::atomic<TimePoint> retention_time;  // The slot with the earliest one is replaced first.
  std::atomic<TimePoint> claim;           // Of a get that is waiting for the record.
  // Of the latest version that a get has read.
  std::atomic<uint64_t> version_hash;
  std::atomic<uint64_t> version_counter;
  std::atomic<StripeId> stripe_id;
  SharedFlag has_waiter;
  SharedFlag is_uncacheable;
};

struct alignas(64) VersionSlot {
  std::atomic<uint64_t> hash;
  std::atomic<TimePoint> retention_time;
  std::atomic<TimePoint> claim;  // Of the get that is transferring the value.
  std::atomic<uint64_t> entry_id;
  std::atomic<TimePoint> read_time;
  std::atomic<uint64_t> range_bytes;  // Read from the nodes by large range reads.
  std::atomic<uint32_t> read_count;
  std::atomic<uint32_t> expired_claim_count;  // Of fetchers that turned out to be running.
  std::atomic<uint16_t> class_index;
  SharedFlag has_waiter;
};

struct HostCacheTables {
  static constexpr size_t kSlotCount = 16384;

  std::array<KeySlot, kSlotCount> keys;
  std::array<VersionSlot, kSlotCount> versions;
  // For each class of keys, the recent share of versions that were read again, in 1/65536.
  std::array<std::atomic<uint32_t>, 1024> reuse_rates;
  std::atomic<uint64_t> clock_hand;      // The unit at which eviction continues.
  std::atomic<uint64_t> end_unit_index;  // No unit from here on has been used.
  std::atomic<TimePoint> sweep_time;
  std::atomic<TimePoint> fill_time;  // When a get last created an entry that no other was awaiting.
  // The longest recent delay of a claim's renewal, and when it ended.
  std::atomic<Duration> renewal_delay;
  std::atomic<TimePoint> renewal_delay_time;
};

struct UnitHeader {
  // These describe the entry that starts at the unit.
  std::array<std::atomic<uint64_t>, std::tuple_size_v<EntryName>> name;
  std::atomic<TimePoint> expiry_time;
  std::atomic<TimePoint> completion_time;  // Zero while the entry is incomplete.
  // When a get last knew all pieces to be intact, and HostMemory::GetChangeStamp before that.
  std::atomic<TimePoint> verification_time;
  std::atomic<uint64_t> verified_stamp;
  std::atomic<uint32_t> present_piece_count;
  SharedFlag is_referenced;
  // The checksums of the entry's pieces continue through its units. 0 marks an absent piece.
  std::array<std::atomic<uint64_t>, kPiecesPerUnit> checksums;
};

// One process's access to the memory. Thread-safe. Offsets and sizes are those of the values' area.
class HostMemory {
 public:
  struct Layout {
    HostCacheTables& tables;
    std::span<std::atomic<uint64_t>> entry_ids;  // By unit. 0 marks a free one.
    std::span<UnitHeader> headers;               // By unit.
    std::span<std::atomic<PageState>> page_states;
    uint64_t unit_bytes = 0;
  };

  enum class Access : uint8_t {
    kRead,
    kWrite,
    kPrivate,  // Writable, but no other mapping sees the writes. A forked child inherits it.
  };

  virtual ~HostMemory() = default;

  virtual const Layout& GetLayout() const = 0;

  // Holds a shared lock on the range for as long as any process has this mapping. Fails during an
  // overlapping RunExclusively, or for lack of a resource.
  virtual Result<Buffer> MapRange(uint64_t offset, uint64_t size_bytes, Access access) = 0;
  // Runs `function` under an exclusive lock on the range. Returns false if that is not free.
  virtual bool RunExclusively(uint64_t offset, uint64_t size_bytes,
                              absl::FunctionRef<void()> function) = 0;

  // Returns a number that changes when anything but this library writes to the memory, or 0 if such
  // a write could go unnoticed.
  virtual uint64_t GetChangeStamp() = 0;

  // Returns whether `size_bytes` more would leave enough memory for the host's programs.
  virtual bool HasRoom(uint64_t size_bytes) = 0;
  // Allocates whole pages, and keeps the contents that they have. May block for milliseconds.
  virtual bool CommitPages(uint64_t offset, uint64_t size_bytes) = 0;
  // Frees the page at `offset`. Requires an exclusive lock on it.
  virtual void DiscardPage(uint64_t offset) = 0;
};

}  // namespace stripecache
