// Versions, and the record that names a key's current stripe.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "common/serialization.h"
#include "protocol/map_stamp.h"

namespace stripecache {

// The lease id of a creation is also its writer id, and starts with these 24 bits. So every copy of
// its version identifies it. A random id that matches only gets the stricter rules of a creation.
constexpr uint64_t MakeCreationId(uint64_t random) {
  return 0xc4ea7eULL << 40 | random << 24 >> 24;
}
constexpr bool IsCreationId(uint64_t id) { return MakeCreationId(id) == id; }

struct Version {
  uint32_t generation = 0;
  // Writers propose their wall clock in microseconds, which usually saves a round. Only the
  // reservation on a quorum orders versions.
  uint64_t counter = 0;
  uint64_t writer_id = 0;
  // Set in the tombstone that evicts, expires or declares lost the otherwise equal version.
  bool is_evicted = false;

  STRIPECACHE_FIELDS(generation, counter, writer_id, is_evicted)
  auto operator<=>(const Version&) const = default;
  bool IsCreation() const { return IsCreationId(writer_id); }
};

// Returns fixed-width text whose bytewise order is the order of versions.
std::string FormatVersion(const Version& version);

// Every kind but kValue is a tombstone. kNoRecord is never stored: it is the reply, at the floor
// version, of a member that has no record.
enum class RecordKind : uint8_t { kValue, kDeleted, kEvicted, kExpired, kLost, kNoRecord };

// Returns "value", or the miss reason: "deleted", "evicted", "expired", "lost" or "no_record".
std::string_view GetRecordKindName(RecordKind kind);

struct Stripe {
  StripeId id{};
  uint64_t size_bytes = 0;  // Of the stored bytes, which are the value unless it is compressed.
  uint8_t data_chunk_count = 0;
  uint8_t parity_chunk_count = 0;
  uint64_t checksum = 0;  // See ExtendObjectChecksum.

  STRIPECACHE_FIELDS(id, size_bytes, data_chunk_count, parity_chunk_count, checksum)
  bool operator==(const Stripe&) const = default;
  int GetChunkCount() const { return data_chunk_count + parity_chunk_count; }
  uint64_t GetChunkSize() const { return stripecache::GetChunkSize(size_bytes, data_chunk_count); }
};

inline constexpr size_t kMaxExtensionBytes = 256;
inline constexpr Duration kMaxTimeToLive = std::chrono::years(100);

struct Record {
  Version version;
  RecordKind kind = RecordKind::kNoRecord;
  Stripe stripe;  // Zero in a tombstone.
  // Time remaining when the record was sent.
  std::optional<Duration> time_to_live;
  // A serialized RecordExtension, or empty. Members preserve it byte for byte.
  std::string extension;

  STRIPECACHE_FIELDS(version, kind, stripe, time_to_live, extension)
  bool IsValue() const { return kind == RecordKind::kValue; }
};

struct KeyedRecord {
  std::string key;
  Record record;

  STRIPECACHE_FIELDS(key, record)
};

// kChecksum is 0 because a row does not store the trailing zeros of an extension.
enum class StripeIdKind : uint8_t { kChecksum, kRandom };

struct RecordExtension {
  Duration creation_time{0};  // Since the Unix epoch.
  Duration recompute_cost{0};
  std::string content_type;
  uint32_t uncompressed_bytes = 0;  // 0 unless the value is compressed.
  StripeIdKind stripe_id_kind = StripeIdKind::kRandom;
  MapStamp map_stamp;      // From the reservation.
  Duration clock_lead{0};  // `creation_time` minus the cluster time of the write.

  STRIPECACHE_FIELDS(creation_time, recompute_cost, content_type, kAppended, uncompressed_bytes,
                     kAppended, stripe_id_kind, kAppended, map_stamp, kAppended, clock_lead)
};

// Returns the defaults if `extension` is empty or malformed.
RecordExtension ParseRecordExtension(std::string_view extension);

bool IsCompressed(const Record& record);
// Returns the size that the writer passed and readers receive.
uint64_t GetValueSize(const Record& record);

// Each fails with kInvalidArgument and names the field that is out of range.
Status ValidateKey(std::string_view key);
Status ValidateValueSize(uint64_t size_bytes);
Status ValidateStripe(const Stripe& stripe);
Status ValidateRecordKind(RecordKind kind);
Status ValidateRecord(const Record& record);

}  // namespace stripecache
