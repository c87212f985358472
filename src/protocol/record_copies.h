// Compares the members' copies of a key's record. Only that detects a bit error that precedes the
// checksum of a message or row.
#pragma once

#include "protocol/record.h"

namespace stripecache {

// Ignores time_to_live and the kind of a tombstone, which differ among intact copies.
inline bool AreCopiesEqual(const Record& left, const Record& right) {
  return left.version == right.version && left.IsValue() == right.IsValue() &&
         (!left.IsValue() || (left.stripe == right.stripe && left.extension == right.extension));
}

// Returns whether one of the two is corrupt: a version or a stripe belongs to only one write.
inline bool AreCopiesInConflict(const Record& left, const Record& right) {
  if (left.kind == RecordKind::kNoRecord || right.kind == RecordKind::kNoRecord) return false;
  const bool is_same_stripe = left.IsValue() && right.IsValue() && left.stripe == right.stripe;
  return (left.version == right.version || is_same_stripe) && !AreCopiesEqual(left, right);
}

}  // namespace stripecache
