// What a member remembers of a key that has no value, also after its tombstone is gone.
#pragma once

#include <optional>

#include "protocol/eviction_cause.h"
#include "protocol/record.h"

namespace stripecache {

struct Removal {
  // Of the key's latest tombstone. kNoRecord if the member remembers none.
  RecordKind kind = RecordKind::kNoRecord;
  // Only the member that chose to evict the value knows it.
  std::optional<EvictionCause> cause;
  // The time since the removal, within a second and at least one. With kNoRecord, the member would
  // remember any younger one.
  Duration age{0};

  STRIPECACHE_SIZED_FIELDS(kind, cause, age)

  bool IsValid() const {
    return kind != RecordKind::kValue && kind <= RecordKind::kNoRecord && age >= 0s &&
           (!cause || static_cast<size_t>(*cause) < kEvictionCauseNames.size());
  }

  // Adds what another member with the same record remembers.
  void Merge(const Removal& other) {
    if (other.kind == kind) {
      // A member that has learned of the removal late understates its age.
      age = std::max(age, other.age);
      if (!cause) cause = other.cause;
    } else if (kind == RecordKind::kNoRecord ||
               (other.kind != RecordKind::kNoRecord && other.age < age)) {
      *this = other;
    }
  }
};

}  // namespace stripecache
