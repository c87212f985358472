#include "protocol/record.h"

#include <array>

#include "stripecache/client.h"

namespace stripecache {

std::string FormatVersion(const Version& version) {
  return fmt::format("{:08x}-{:016x}-{:016x}{}", version.generation, version.counter,
                     version.writer_id, version.is_evicted ? "-evicted" : "");
}

std::string_view GetRecordKindName(RecordKind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"value", "deleted", "evicted", "expired", "lost", "no_record"});
  const auto index = static_cast<size_t>(kind);
  return index < kNames.size() ? kNames[index] : "unknown";
}

RecordExtension ParseRecordExtension(std::string_view extension) {
  RecordExtension parsed;
  if (!ByteReader(extension).ReadFields(parsed)) parsed = {};
  return parsed;
}

bool IsCompressed(const Record& record) {
  return ParseRecordExtension(record.extension).uncompressed_bytes != 0;
}

uint64_t GetValueSize(const Record& record) {
  const uint64_t uncompressed_bytes = ParseRecordExtension(record.extension).uncompressed_bytes;
  return uncompressed_bytes != 0 ? uncompressed_bytes : record.stripe.size_bytes;
}

Status ValidateKey(std::string_view key) {
  if (key.empty() || key.size() > kMaxKeyBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "key is {}: it has {} bytes, and must have 1 to {}",
                     key.empty() ? "empty" : "too long", key.size(), kMaxKeyBytes);
  }
  return {};
}

Status ValidateValueSize(uint64_t size_bytes) {
  if (size_bytes > kMaxValueBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "value of {} bytes exceeds the limit of {} bytes (1 GiB)", size_bytes,
                     kMaxValueBytes);
  }
  return {};
}

Status ValidateStripe(const Stripe& stripe) {
  if (stripe.data_chunk_count == 0 || stripe.GetChunkCount() > kMaxChunkCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "k = {} and m = {} are invalid: k must be at least 1 and k + m at most {}",
                     stripe.data_chunk_count, stripe.parity_chunk_count, kMaxChunkCount);
  }
  return ValidateValueSize(stripe.size_bytes);
}

Status ValidateRecordKind(RecordKind kind) {
  if (kind <= RecordKind::kNoRecord) return {};
  return MakeError(StatusCode::kInvalidArgument, "record kind {} is unknown",
                   static_cast<int>(kind));
}

Status ValidateRecord(const Record& record) {
  RETURN_IF_ERROR(ValidateRecordKind(record.kind));
  if (record.extension.size() > kMaxExtensionBytes) {
    return MakeError(StatusCode::kInvalidArgument, "extension of {} bytes exceeds the limit of {}",
                     record.extension.size(), kMaxExtensionBytes);
  }
  if (record.time_to_live && (*record.time_to_live < 0s || *record.time_to_live > kMaxTimeToLive)) {
    return MakeError(StatusCode::kInvalidArgument, "ttl of {} s is not between 0 and 100 years",
                     ToSeconds(*record.time_to_live));
  }
  if (!record.IsValue()) return {};
  RETURN_IF_ERROR(ValidateStripe(record.stripe));
  return ValidateValueSize(GetValueSize(record));
}

}  // namespace stripecache
