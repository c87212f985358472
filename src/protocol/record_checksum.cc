#include "protocol/record_checksum.h"

#include <xxhash.h>

#include <array>

namespace stripecache {

StripeId ComputeStripeId(std::string_view key, const Version& version, const Stripe& stripe,
                         const RecordExtension& extension) {
  const std::array<uint64_t, 9> fields = {
      XXH3_64bits(key.data(), key.size()),
      version.generation,
      version.counter,
      version.writer_id,
      stripe.size_bytes,
      stripe.data_chunk_count,
      stripe.parity_chunk_count,
      extension.uncompressed_bytes,
      XXH3_64bits(extension.content_type.data(), extension.content_type.size())};
  return StripeId{XXH3_64bits(fields.data(), sizeof fields)};
}

bool MatchesWriterChecksum(std::string_view key, const Record& record) {
  const RecordExtension extension = ParseRecordExtension(record.extension);
  return extension.stripe_id_kind != StripeIdKind::kChecksum ||
         (record.IsValue() && !record.version.is_evicted &&
          record.stripe.id == ComputeStripeId(key, record.version, record.stripe, extension));
}

}  // namespace stripecache
