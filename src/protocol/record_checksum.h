// The writer's checksum of a value's record. It is the stripe id, so it takes no memory.
#pragma once

#include <string_view>

#include "protocol/record.h"

namespace stripecache {

// Covers what decides the bytes that a get returns, except Stripe::checksum, which the chunks
// verify. The random writer_id of `version` makes the result unique.
StripeId ComputeStripeId(std::string_view key, const Version& version, const Stripe& stripe,
                         const RecordExtension& extension);

// Returns true if the record has no such checksum: a tombstone, or a value of release 0.3.1.
bool MatchesWriterChecksum(std::string_view key, const Record& record);

}  // namespace stripecache
